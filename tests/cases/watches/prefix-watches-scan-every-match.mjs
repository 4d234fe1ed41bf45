// No fault. 3,000 matches of 50 records tick, and each has one spectator that watches the
// prefix of its pool, which is one record. A match's keys are `pool/N/` and `unit/N/I`. Every spectator
// reads at once, so no watch may fall behind. `--control` names them `match/N/pool/` and `match/N/unit/I`.
import { fork } from "node:child_process";
import { once } from "node:events";
import { availableParallelism } from "node:os";
import { Transaction, connect, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 3000;
const WATCHER_PROCESS_COUNT = Number(process.env.WATCHER_PROCESS_COUNT ?? 2);
const OBSERVATION_MS = 45000;
const isControl = process.argv.includes("--control");
const formatKey = (kind, match) => (isControl ? `match/${match}/${kind}/` : `${kind}/${match}/`);

if (process.argv[2] === "--watch") {
  const client = await connect(process.argv[3]);
  const { height } = await client.read(["wallet/0"]);
  const watches = Array.from({ length: MATCH_COUNT / WATCHER_PROCESS_COUNT }, () => ({ height }));
  watches.forEach(async (watch, index) => {
    const prefix = formatKey("pool", index * WATCHER_PROCESS_COUNT + Number(process.argv[4]));
    try {
      for await (const block of client.watch({ prefix }, height)) watch.height = block.height;
    } catch (error) {
      watch.error = error.code;
    }
  });
  await sleep(OBSERVATION_MS);
  const lastHeight = (await (await connect(process.argv[3])).read(["wallet/0"])).height;
  await new Promise((done) =>
    process.send(
      watches.map((it) => ({
        error: it.error,
        lag: lastHeight - it.height,
        blockCount: it.height - height,
      })),
      done,
    ),
  );
  process.exit(0);
}

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  // docs/performance.md sizes a ledger node at 8 cores, from which its number of watch threads follows.
  const coreCount = availableParallelism();
  if (coreCount > 8) {
    cluster.voters.forEach((voter, index) => {
      const firstCore = (index * 8) % (coreCount - (coreCount % 8));
      voter.command = ["taskset", "-c", `${firstCore}-${firstCore + 7}`, ...voter.command];
    });
  }
  await cluster.startNodes();
  const client = await cluster.connect({ timeoutMs: 60000 });
  const matches = await Promise.all(
    Array.from({ length: MATCH_COUNT }, async (_, match) => {
      const keys = [
        formatKey("pool", match),
        ...Array.from({ length: 49 }, (_, unit) => formatKey("unit", match) + unit),
      ];
      const tick = keys.reduce((it, key) => it.add(key, 1), new Transaction());
      return {
        tick,
        handle: await client.delegate(`match/${match}`, { keys, checkpointIntervalMs: 400 }),
      };
    }),
  );
  const results = Promise.all(
    Array.from({ length: WATCHER_PROCESS_COUNT }, async (_, index) => {
      const child = fork(process.argv[1], [
        "--watch",
        cluster.profilePath,
        index,
        ...process.argv.slice(2),
      ]);
      return (await once(child, "message"))[0];
    }),
  );
  const unrelatedClient = await cluster.connect();
  const unrelated = { height: (await client.read(["wallet/0"])).height };
  (async () => {
    for await (const block of unrelatedClient.watch({ prefix: "wallet/" }, unrelated.height))
      unrelated.height = block.height;
  })().catch((error) => (unrelated.error = error.code));
  const unrelatedResult = sleep(OBSERVATION_MS - 1000).then(
    async () =>
      unrelated.error ??
      `${(await client.read(["wallet/0"])).height - unrelated.height} blocks behind`,
  );
  let [isDone, tickCount] = [false, 0];
  results.then(() => (isDone = true));
  for (; !isDone && tickCount < 200; tickCount++) {
    await Promise.all([sleep(400), ...matches.map(({ handle, tick }) => handle.apply(tick))]);
  }
  if (!isDone) throw new Error("a watcher process did not report");
  const watches = (await results).flat();
  const failed = watches.filter((it) => it.error);
  const maxLag = Math.max(0, ...watches.filter((it) => !it.error).map((it) => it.lag));
  console.log(
    `watches without a block or an error: ${watches.filter((it) => !it.error && it.blockCount === 0).length}`,
  );
  console.log(
    `watches over 40 blocks behind without an error: ${watches.filter((it) => !it.error && it.lag > 40).length}`,
  );
  console.log(`another client's only watch: ${await unrelatedResult}`);
  return {
    hasPassed: failed.length === 0 && maxLag <= 20,
    message: `after ${tickCount} ticks, ${failed.length} of ${watches.length} watches failed (${[...new Set(failed.map((it) => it.error))]}); the others are up to ${maxLag} blocks behind`,
  };
});
