/**
 * P5: a slow link between an executor and the ledger costs only time. Three executors cannot reach the leader, so they
 * commit 24 matches of 30 kB through followers. The leader's inbound link slows to `--kbit` (400), with a queue of
 * `--queue-ms` (50, at least two packets), for `--seconds` (35). No match may revert.
 * With --control the link has 4000 kbit/s. With --direct the executors reach the leader themselves.
 */
import { getOption, getTime, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLedgerHeight, startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, bridge: true });
  const client = cluster.bridge.createClient();
  const startOn = ({ name }) =>
    startMatches(client, {
      prefix: name,
      count: getOption("count", 8),
      valueBytes: getOption("bytes", 30000),
      intervalMs: 400,
      options: { executor: name, autoRevoke: false, bufferBytes: Infinity },
    });
  const matches = (await Promise.all(cluster.executors.map(startOn))).flat();
  const leader = await cluster.findLeader();
  const followers = cluster.voters.filter((node) => node !== leader);
  if (!hasFlag("direct"))
    cluster.bridge.dropPackets(
      cluster.executors,
      [leader, ...followers.slice(getOption("followers", 4))],
      "",
      true,
    );
  await sleep(5000);
  const [startTime, startHeight] = [getTime(), await getLedgerHeight(cluster)];
  const restoreRate = cluster.bridge.limitRate(
    leader,
    "in",
    getOption("kbit", isControl ? 4000 : 400),
    getOption("queue-ms", 50),
  );
  await sleep(getOption("seconds", 35) * 1000);
  restoreRate();
  const blockCount = (await getLedgerHeight(cluster)) - startHeight;
  await sleep(3000);
  const describeEnd = (end) => `${end.reason} after ${(end.time - startTime).toFixed(0)} s`;
  const ends = [...new Set(matches.flatMap((match) => match.ends).map(describeEnd))];
  const hasSameLeader = (await cluster.findLeader()) === leader;
  const { revertedCount, text } = summarizeMatches(matches);
  return {
    hasPassed: revertedCount === 0,
    message: `${blockCount} blocks, ${hasSameLeader ? "the same" : "another"} leader: ${text}; ends: [${ends}]`,
  };
});
