/**
 * P4: the link into one executor drops full-size packets, so it answers no transaction. Small
 * opens and renewals still pass. Its records must be writable, or served elsewhere, within 15 s.
 * Options: --control (the link drops every packet), --standby.
 */
import { getTime, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const [executor] = cluster.executors;
  const observer = cluster.bridge.createClient(7);
  const matches = await startMatches(cluster.bridge.createClient(), {
    count: 5,
    valueBytes: 2000,
    options: { executor: executor.name, standby: hasFlag("standby") },
  });
  await sleep(3000);
  cluster.bridge.dropPackets(
    [cluster.bridge.clientHosts[0], ...cluster.nodes],
    [executor],
    isControl ? "" : "ip length > 1400",
  );
  const startTime = getTime();
  const countCommitted = () => matches.reduce((sum, match) => sum + match.committedCount, 0);
  await sleep(2500);
  const committedCount = countCommitted();
  let heldCount = matches.length;
  for (; heldCount > 0 && getTime() < startTime + 60; await sleep(200)) {
    const infos = await Promise.all(matches.map((match) => observer.getDelegation(match.number)));
    heldCount = infos.filter((info) => !info.end && info.executor === executor.name).length;
  }
  const seconds = getTime() - startTime;
  return {
    hasPassed: seconds <= 15,
    message: `after ${seconds.toFixed(1)} s ${executor.name} held ${heldCount} of ${matches.length} delegations; ${countCommitted() - committedCount} transactions committed meanwhile`,
  };
});
