// P1, P6. An executor is paused for under a second while it loads a large delegation, so its
// standby takes over. The voter keeps the half-read grant for that connection. When the delegation
// later returns, here by a drain, the executor gets that old grant as the base of its checkpoints,
// and the ledger refuses all of them. `--control` pauses the executor after the load instead.
import { randomBytes } from "node:crypto";
import {
  TIMEOUT,
  Transaction,
  isControl,
  runCase,
  sleep,
  waitUntil,
  withTimeout,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

const LINK_BYTES_PER_S = Number(process.env.LINK_BYTES_PER_S ?? 250000);
const PAUSE_MS = Number(process.env.PAUSE_MS ?? 700);
const STOP_SIGNAL = process.argv.includes("--kill") ? "SIGKILL" : "SIGTERM";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  const [first, second] = cluster.executors;
  const link = await addLedgerProxies(first);
  link.downBytesPerS = LINK_BYTES_PER_S;
  await cluster.startNodes();
  const client = await cluster.connect();
  const keys = Array.from({ length: 8 }, (_, index) => `map/${index}`);
  await client.write(keys.reduce((it, key) => it.put(key, randomBytes(60000)), new Transaction()));

  // An earlier match creates the executor's group, and attaches its standby.
  const options = { standby: true, executor: first.name };
  const earlier = await client.delegate("earlier", { keys: ["earlier"], ...options });
  await waitUntil("a standby is attached", 10000, () => earlier.standby);
  await earlier.finish();

  const startBytes = link.downBytes;
  const opening = client.delegate("match", { keys: [...keys, "score"], ...options });
  if (isControl) await opening;
  else
    await waitUntil("the load has begun", 10000, () => link.downBytes > startBytes + 8000, {
      intervalMs: 1,
    });
  await cluster.pauseNode(first, PAUSE_MS);
  const game = await opening;
  const hasRoles = async (primary, standby) => {
    const info = await client.getDelegation(game.number);
    return info.executor === primary && info.standby === standby;
  };
  await waitUntil(
    "the failover, and a new standby",
    30000,
    () => hasRoles(second.name, first.name),
    { retriesErrors: true },
  );
  await (
    await game.apply(new Transaction().add("score", 1))
  ).committed;
  await sleep(3000);

  await cluster.stopNode(second, STOP_SIGNAL);
  await waitUntil("the delegation has returned", 30000, () => hasRoles(first.name, null), {
    retriesErrors: true,
  });
  await cluster.startNodes([second]);
  const applied = await game.apply(new Transaction().add("score", 1));
  const finish = game.finish(new Transaction().add("score", 1), "done");
  const result = await withTimeout(Promise.all([applied.committed, finish]), 40000);
  const getScore = async () => (await client.read(["score"])).getInteger("score");
  if (result !== TIMEOUT) {
    const score = await getScore();
    return {
      hasPassed: score === 3n,
      message: `the match finished with score ${score}, expected 3`,
    };
  }
  const refusals = cluster.searchLogs(/refused a checkpoint/);
  console.log(`${refusals.length} refusals, the last: ${refusals.at(-1)}`);
  console.log(
    "a direct write:",
    await client.write(new Transaction().put("score", "")).then(
      () => "ok",
      (it) => it.code,
    ),
  );
  await cluster.runCommand("client", "revoke", game.number);
  const outcome = await withTimeout(
    applied.committed.then(
      () => "committed",
      (it) => it.code,
    ),
    10000,
  );
  return {
    hasPassed: false,
    message: `an applied transaction and the finish had no outcome after 40 s on a healthy cluster; after a revoke: ${String(outcome)}, score ${await getScore()}, expected 3`,
  };
});
