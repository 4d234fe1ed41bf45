/**
 * P4: the path from each executor to the voters drops full-size packets, so no checkpoint arrives.
 * Each delegation must commit in small packets, or else its records must be
 * writable within 15 s. Each executor is an independent trial with another value size.
 * Options: --control (the path drops every packet), --cut-clients (also cuts the owner off), --reassign.
 */
import { getTime, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches } from "../support/bridge-matches.mjs";

const VALUE_SIZES = [2000, 3000, 6000, 12000, 30000, 60000];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: VALUE_SIZES.length, bridge: true });
  const client = cluster.bridge.createClient();
  const startOn = ({ name }, index) =>
    startMatches(client, {
      prefix: name,
      count: 1,
      valueBytes: VALUE_SIZES[index],
      intervalMs: 400,
      options: { executor: name, reassign: hasFlag("reassign"), bufferBytes: Infinity },
    });
  const matches = (await Promise.all(cluster.executors.map(startOn))).flat();
  await sleep(3000);
  cluster.bridge.dropPackets(
    cluster.executors,
    cluster.voters,
    isControl ? "" : "ip length > 1400",
  );
  const startTime = getTime();
  await sleep(1000);
  if (hasFlag("cut-clients"))
    cluster.bridge.dropPackets(cluster.executors, [cluster.bridge.clientHosts[0]], "", true);
  const committedCounts = matches.map((match) => match.committedCount);
  while (getTime() < startTime + 60 && matches.some((match) => !match.ends.length))
    await sleep(200);
  let lateCount = 0;
  for (const [index, { ends, committedCount }] of matches.entries()) {
    const [seconds, commitCount] = [
      ends[0]?.time - startTime,
      committedCount - committedCounts[index],
    ];
    if (!(seconds <= 16) && commitCount === 0) lateCount++;
    console.log(
      `${VALUE_SIZES[index]} B: ${commitCount} transactions committed, ${ends.length ? `${ends[0].reason} after ${seconds.toFixed(1)} s` : "still locked after 60 s"}`,
    );
  }
  return {
    hasPassed: lateCount === 0,
    message: `${lateCount} of ${matches.length} delegations neither committed nor ended in time`,
  };
});
