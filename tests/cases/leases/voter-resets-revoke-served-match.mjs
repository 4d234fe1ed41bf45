// P5, bug 226: the executor cannot reach the leader, so it commits through a follower. The leader answers
// --percent (5) of the TCP segments from the other voters with a reset, for --seconds (40). Blocks keep
// committing, so no match may end. --control leaves out the resets, and --direct the cut from the leader.
import { readFileSync } from "node:fs";
import { getOption, hasFlag, isControl, runCase, runShell, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLedgerHeight, startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const matches = await startMatches(cluster.bridge.createClient(), {
    count: getOption("count", 4),
    valueBytes: getOption("bytes", 20000),
    intervalMs: 400,
  });
  const leader = await cluster.findLeader();
  const followers = cluster.voters.filter((node) => node !== leader);
  if (!hasFlag("direct")) cluster.bridge.dropPackets(cluster.executors, [leader], "", true);
  await sleep(5000);
  const runOnLeader = (command) => runShell(`nsenter -t ${leader.namespacePid} -n ${command}`);
  const perMille = isControl ? 0 : Math.round(10 * getOption("percent", 5));
  runOnLeader(`nft 'table inet resets { chain received { type filter hook input priority 0;
  ip saddr { ${followers.map(({ ip }) => ip).join(", ")} } meta l4proto tcp numgen random mod 1000 < ${perMille} counter reject with tcp reset; }; }'`);
  const startHeight = await getLedgerHeight(cluster);
  await sleep(getOption("seconds", 40) * 1000);
  const blockCount = (await getLedgerHeight(cluster)) - startHeight;
  const [, resetCount] = /packets (\d+)/.exec(runOnLeader("nft list table inet resets"));
  runOnLeader("nft delete table inet resets");
  await sleep(7000);
  const endedCount = matches.filter((match) => match.ends.length > 0).length;
  const hasSameLeader = (await cluster.findLeader()) === leader;
  console.log(
    /^.*revoking.*$/m.exec(readFileSync(cluster.executors[0].log, "utf8"))?.[0] ?? "no revoke",
  );
  return {
    hasPassed: endedCount === 0,
    message: `${resetCount} resets, ${blockCount} blocks, ${hasSameLeader ? "the same" : "another"} leader: ${endedCount} matches ended, ${summarizeMatches(matches).text}`,
  };
});
