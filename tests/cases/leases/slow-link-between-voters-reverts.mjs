/**
 * P5: a slow link between an executor and the ledger costs only time. The executors cannot reach the leader, so
 * they commit through followers, whose link to the leader slows to `--kbit` (1000) for `--seconds` (18).
 * No match may revert. With --control the executors reach the leader, and share that slow link themselves.
 * They reach only one follower, or all four with --all-followers.
 */
import { getOption, getTime, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLedgerHeight, startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: getOption("executors", 3), bridge: true });
  const client = cluster.bridge.createClient();
  const startOn = ({ name }) =>
    startMatches(client, {
      prefix: name,
      count: getOption("count", 10),
      valueBytes: 60000,
      intervalMs: 400,
      options: { executor: name, autoRevoke: false, bufferBytes: Infinity },
    });
  const matches = (await Promise.all(cluster.executors.map(startOn))).flat();
  const leader = await cluster.findLeader();
  const followers = cluster.voters.filter((node) => node !== leader);
  const cutVoters = hasFlag("all-followers") ? [leader] : [leader, ...followers.slice(1)];
  if (!isControl) cluster.bridge.dropPackets(cluster.executors, cutVoters, "", true);
  await sleep(6000);
  const [startTime, startHeight] = [getTime(), await getLedgerHeight(cluster)];
  const restoreRate = cluster.bridge.limitRate(leader, "in", getOption("kbit", 1000), 100);
  await sleep(getOption("seconds", 18) * 1000);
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
