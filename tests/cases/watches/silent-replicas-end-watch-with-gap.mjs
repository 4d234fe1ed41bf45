// A watch delivers every block across node failures (LED-15). The site of six read replicas stops answering, while
// all five voters are healthy. Each of 40 clients has one watch, and every watch must continue on a voter.
// With --control only two of the replicas stop answering.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const REPLICA_COUNT = 6;
const CLIENT_COUNT = 40;
const FAULT_DURATION_MS = 35_000;

await runCase(async () => {
  const cluster = await Cluster.start({ replicaCount: REPLICA_COUNT });
  const errors = [];
  let maxPauseMs = 0;
  const followBlocks = async (client) => {
    const blocks = client.watch({ prefix: "item/" });
    for (;;) {
      const startTime = performance.now();
      await blocks.next().finally(() => {
        maxPauseMs = Math.max(maxPauseMs, Math.round(performance.now() - startTime));
      });
    }
  };
  for (let count = 0; count < CLIENT_COUNT; count++)
    followBlocks(await cluster.connect()).catch((error) => errors.push(error));
  await sleep(3000);
  if (errors.length > 0) throw errors[0];

  const replicas = cluster.nodes.filter(({ role }) => role === "replica");
  for (const { name } of isControl ? replicas.slice(0, 2) : replicas)
    cluster.signalNode(name, "SIGSTOP");
  await sleep(FAULT_DURATION_MS);
  const detail = errors.length > 0 ? `, with ${errors[0].code}: ${errors[0].message}` : "";
  return {
    hasPassed: errors.length === 0,
    message: `the longest pause is ${maxPauseMs} ms, and ${errors.length} of ${CLIENT_COUNT} watches end${detail}`,
  };
});
