/**
 * P6: each region is an independent trial, in which one executor's link has one constant fault while
 * all matches have an attached standby. Options: --rounds N, --regions N, --size N (executors per region).
 */
import { getOption, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";
import { pickItem } from "../support/history-workload.mjs";

const regions = Array.from({ length: getOption("regions", 10) }, (_, index) => `region-${index}`);

await runCase(async () => {
  const cluster = await Cluster.start({
    executorCount: regions.length * getOption("size", 3),
    regions,
    bridge: true,
  });
  let [trialCount, failureCount] = [0, 0];
  await Promise.all(
    regions.map(async (region, regionIndex) => {
      const executors = cluster.executors.filter(
        (_, index) => index % regions.length === regionIndex,
      );
      for (let round = 0; round < getOption("rounds", 4); round++) {
        const client = cluster.bridge.createClient();
        const valueBytes = pickItem([100, 500, 2000]);
        const startOn = ({ name }) =>
          startMatches(client, {
            prefix: `${name}/${round}`,
            count: 3,
            valueBytes,
            intervalMs: 150,
            options: { executor: name, standby: true, autoResume: true },
          });
        const matches = (await Promise.all(executors.map(startOn))).flat();
        await sleep(2000);
        const [faulty, direction] = [pickItem(executors), pickItem(["in", "out", "both"])];
        const loss = () => `numgen random mod 100 < ${pickItem([20, 30, 40, 50, 60, 75])}`;
        const condition = pickItem([
          loss(),
          loss(),
          loss(),
          `ip length > ${pickItem([576, 1400])}`,
          [pickItem([64, 128, 256]), pickItem([50, 1000, 4000])],
        ]);
        const ends = [[faulty], [...cluster.nodes, cluster.bridge.clientHosts[0]]];
        const healers = Array.isArray(condition)
          ? ["in", "out"]
              .filter((name) => [name, "both"].includes(direction))
              .map((name) => cluster.bridge.limitRate(faulty, name, ...condition))
          : [
              cluster.bridge.dropPackets(
                ...(direction === "in" ? ends.reverse() : ends),
                condition,
                direction === "both",
              ),
            ];
        await sleep(25000);
        healers.forEach((heal) => heal());
        await sleep(4000);
        const { revertedCount, maxWaitSeconds, text } = summarizeMatches(matches);
        trialCount++;
        failureCount += Number(revertedCount > 0);
        if (revertedCount || maxWaitSeconds > 15)
          log(`${faulty.name}, ${direction}, ${condition}, ${valueBytes} B: ${text}`);
        matches.forEach((match) => clearInterval(match.timer));
        await Promise.all(matches.map((match) => match.handle.abandon().catch(() => {})));
        client.close();
      }
    }),
  );
  return {
    hasPassed: failureCount === 0,
    message: `protected matches reverted in ${failureCount} of ${trialCount} trials`,
  };
});
