// DEL-23: a checkpoint is due within the interval from the oldest uncommitted transaction. Shortly
// before that, a second handle takes the owner's slot, which commits only its fence, and the primary
// is drained. The new primary must not start the interval again. --control leaves out the second handle.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const INTERVAL_MS = 30000;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const [first] = cluster.executors;
  const client = await cluster.connect();
  const game = await client.delegate("match", {
    keys: ["board"],
    standby: true,
    executor: first.name,
    checkpointIntervalMs: INTERVAL_MS,
  });
  await waitUntil("a standby", 10000, () => game.standby);
  await game.apply(new Transaction().put("board", randomBytes(2000)));
  const startTime = Date.now();
  await sleep(INTERVAL_MS - 8000);
  if (!isControl) await (await cluster.connect()).attach("match");
  await cluster.stopNode(first, "SIGTERM");
  const isCommitted = async () => (await client.getDelegation("match")).committedSequence > 0;
  await waitUntil("the checkpoint", 45000, isCommitted, { retriesErrors: true });
  const lagMs = Date.now() - startTime;
  return {
    hasPassed: lagMs < INTERVAL_MS + 5000,
    message: `committed after ${lagMs} ms, with an interval of ${INTERVAL_MS} ms`,
  };
});
