/**
 * P5: an executor is healthy if it reaches a follower that is connected to the leader. Only the paths
 * between the executors and the leader lose packets; those to the four followers are intact.
 * Options: --control (those paths drop every packet), --loss PERCENT, --executors N, --seconds N,
 * --whole-link (the leader's paths to the voters lose packets too), --inbound (one direction), --standby.
 */
import { getOption, getTime, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: getOption("executors", 40), bridge: true });
  const client = cluster.bridge.createClient();
  const startMatch = ({ name }) =>
    startMatches(client, {
      prefix: name,
      count: 1,
      valueBytes: 100,
      intervalMs: 200,
      options: { executor: name, standby: hasFlag("standby") },
    });
  const matches = (await Promise.all(cluster.executors.map(startMatch))).flat();
  await sleep(2000);
  const leader = await cluster.findLeader();
  const lossPercent = isControl ? 100 : getOption("loss", 40);
  const condition = lossPercent < 100 ? `numgen random mod 100 < ${lossPercent}` : "";
  const heal = cluster.bridge.dropPackets(
    hasFlag("whole-link") ? cluster.nodes : cluster.executors,
    [leader],
    condition,
    !hasFlag("inbound"),
  );
  const startTime = getTime();
  while (
    getTime() < startTime + getOption("seconds", 120) &&
    !summarizeMatches(matches).revertedCount
  )
    await sleep(200);
  heal();
  await sleep(2000);
  const { reverts, text } = summarizeMatches(matches);
  const firstRevert = reverts.length
    ? `, first after ${(Math.min(...reverts.map((end) => end.time)) - startTime).toFixed(1)} s`
    : "";
  return {
    hasPassed: reverts.length === 0,
    message: `${lossPercent}% loss to the leader: ${text}${firstRevert}; leader ${leader.name} -> ${(await cluster.findLeader())?.name}`,
  };
});
