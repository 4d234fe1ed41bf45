// P5: every path from an executor to the voters drops full-size packets. Each match has checkpoints of
// `--bytes` (200), which together exceed a packet. All must keep committing. --control drops nothing.
import { getOption, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const matches = await startMatches(cluster.bridge.createClient(), {
    count: 20,
    valueBytes: getOption("bytes", 200),
    intervalMs: 400,
  });
  await sleep(3000);
  if (!isControl) cluster.bridge.dropPackets(cluster.executors, cluster.voters, "ip length > 576");
  await sleep(15000);
  const earlierCounts = matches.map((match) => match.committedCount);
  await sleep(10000);
  const stalled = matches.filter(
    (match, index) => match.ends.length > 0 || match.committedCount === earlierCounts[index],
  );
  return {
    hasPassed: stalled.length === 0,
    message: `${stalled.length} matches ended or stalled; ${summarizeMatches(matches).text}`,
  };
});
