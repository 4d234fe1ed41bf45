// P5: "A slow link between an executor and the ledger costs only time, down to about 64 kbit/s."
// One executor has such a link, and one tiny match. Another executor publishes a checkpoint model, which the
// ledger puts whole into one block of the slow executor's feed. `--control` turns the other's models off.
import { execFileSync } from "node:child_process";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

const LINK_KBIT_PER_S = Number(process.env.LINK_KBIT_PER_S ?? 128);
const RECORD_KINDS = Number(process.env.RECORD_KINDS ?? 24);
const PROXY_HOST = "127.0.0.9";

function limitLink() {
  const commands = [
    "ip link set lo mtu 1500 gso_max_segs 1",
    "tc qdisc add dev lo root handle 1: htb",
  ];
  for (const [id, direction] of [
    [1, "src"],
    [2, "dst"],
  ]) {
    commands.push(
      `tc class add dev lo parent 1: classid 1:${id} htb rate 1gbit quantum 1500`,
      `tc qdisc add dev lo parent 1:${id} tbf rate ${LINK_KBIT_PER_S}kbit burst 3000 limit ${process.env.QUEUE_BYTES ?? 200000}`,
      `tc filter add dev lo parent 1: protocol ip u32 match ip ${direction} ${PROXY_HOST} flowid 1:${id}`,
    );
  }
  execFileSync("sh", ["-ec", commands.join("\n")]);
}

const FIELD_NAMES = [
  "position_x",
  "position_y",
  "velocity_x",
  "velocity_y",
  "heading",
  "health",
  "shield",
  "energy",
  "ammunition",
  "cooldown",
  "experience",
  "morale",
  "target_x",
  "target_y",
  "cargo",
  "fuel",
];
const unitFields = new Map();

/** Returns the next JSON state of a unit, whose fields take random steps of different sizes. */
function encodeUnit(key, unit) {
  const kind = unit % RECORD_KINDS;
  const values = unitFields.get(key) ?? FIELD_NAMES.map(() => Math.round(1000 * Math.random()));
  const drawStep = (field) => Math.round((Math.random() - 0.5) * 2 ** ((field + kind) % 8));
  unitFields.set(
    key,
    values.map((value, field) => value + drawStep(field)),
  );
  return JSON.stringify({
    [`kind_${String.fromCharCode(97 + kind)}`]: Object.fromEntries(
      FIELD_NAMES.map((name, field) => [name, values[field]]),
    ),
  });
}

await runCase({ ignoresRejections: true }, async () => {
  limitLink();
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  const [fast, slow] = cluster.executors;
  editToml(fast.config, (config) => (config.checkpoint_models = !isControl));
  await addLedgerProxies(slow, PROXY_HOST);
  await cluster.startNodes();
  const client = await cluster.connect();

  const quiet = await client.delegate("quiet", { keys: ["score"], executor: slow.name });
  let [commitCount, rollbackCount] = [0, 0];
  setInterval(
    () =>
      quiet.apply(new Transaction().add("score", 1)).then((applied) =>
        applied.committed.then(
          () => commitCount++,
          () => rollbackCount++,
        ),
      ),
    200,
  );

  const keyLists = Array.from({ length: 100 }, (_, match) =>
    Array.from({ length: 32 }, (_, unit) => `m${match}/${unit}`),
  );
  const games = await Promise.all(
    keyLists.map((keys, match) => client.delegate(`m${match}`, { keys, executor: fast.name })),
  );
  const ticker = setInterval(() => {
    games.forEach((game, match) =>
      game.apply(
        keyLists[match].reduce(
          (it, key, unit) => it.put(key, encodeUnit(key, unit)),
          new Transaction(),
        ),
      ),
    );
  }, 250);
  const modelBytes = isControl
    ? await sleep(15000).then(() => 0)
    : await waitUntil("a model", 90000, () => cluster.getMetric(fast, "model_bytes"), {
        intervalMs: 500,
        retriesErrors: true,
      });
  clearInterval(ticker);
  await sleep(25000);

  const { end } = await client.getDelegation(quiet.number);
  const runLateMatch = async () =>
    (
      await client.delegate("late", { keys: ["late"], executor: slow.name, autoResume: false })
    ).finish();
  const lateResult = await runLateMatch().then(
    async (it) => `finished on ${(await client.getDelegation(it.delegation)).executor}`,
    (error) => error.message,
  );
  console.log(`a new match on ${slow.name}: ${lateResult}`);
  return {
    hasPassed: end === null && rollbackCount === 0,
    message: `at ${LINK_KBIT_PER_S} kbit/s, after a model of ${modelBytes} bytes: the match's end is ${end && end.reason}; ${commitCount} transactions committed, ${rollbackCount} rolled back; the executor has lost ${await cluster.getMetric(slow, "lost_leases_total")} leases`,
  };
});
