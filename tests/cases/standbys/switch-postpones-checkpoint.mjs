// A checkpoint is due within the interval from the oldest uncommitted transaction. A switch
// shortly before that starts the interval again, less 4 s. `--control` leaves out the drain.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const INTERVAL_MS = 30000;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const [first] = cluster.executors;
  const client = await cluster.connect();
  const game = await client.delegate("match", {
    keys: ["score"],
    standby: true,
    executor: first.name,
    checkpointIntervalMs: INTERVAL_MS,
  });
  await waitUntil("a standby", 10000, () => game.standby);
  const applied = await game.apply(new Transaction().add("score", 1));
  const startTime = Date.now();
  await sleep(INTERVAL_MS - 4000);
  if (!isControl) await cluster.stopNode(first, "SIGTERM");
  await applied.committed;
  const lagMs = Date.now() - startTime;
  return {
    hasPassed: lagMs < INTERVAL_MS + 5000,
    message: `committed after ${lagMs} ms, with an interval of ${INTERVAL_MS} ms`,
  };
});
