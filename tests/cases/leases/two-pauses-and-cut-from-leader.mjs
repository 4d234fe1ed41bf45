/**
 * P5: each executor is paused twice for 2.6 s, and loses its path to the leader during the first pause.
 * It reaches all four followers, so it is healthy. With --control the path to the leader stays intact.
 */
import { getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

const [PAUSE_MS, RUN_MS] = [2600, 600];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 6, bridge: true });
  const client = cluster.bridge.createClient();
  const startMatch = ({ name }) =>
    startMatches(client, { prefix: name, count: 1, valueBytes: 100, options: { executor: name } });
  const matches = (await Promise.all(cluster.executors.map(startMatch))).flat();
  await sleep(3000);
  const leader = await cluster.findLeader();
  const pausesDone = Promise.all(
    cluster.executors.map(async ({ child }, index) => {
      await sleep(index * 150);
      for (let round = 0; round < 2; round++) {
        const startTime = getTime();
        child.kill("SIGSTOP");
        await sleep(PAUSE_MS);
        child.kill("SIGCONT");
        if (getTime() - startTime >= 3) throw new Error("a pause lasted 3 s or more");
        await sleep(RUN_MS);
      }
    }),
  );
  await sleep(2000);
  if (!isControl) cluster.bridge.dropPackets(cluster.executors, [leader], "", true);
  await pausesDone;
  await sleep(6000);
  const { revertedCount, text } = summarizeMatches(matches);
  return { hasPassed: revertedCount === 0, message: text };
});
