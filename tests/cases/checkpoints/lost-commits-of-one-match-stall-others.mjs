// P5: the path from an executor to the voters drops full-size packets. Only one match has checkpoints of that size.
// The small matches must keep committing. --control leaves out the large match's writes, and keeps the fault.
import { randomBytes } from "node:crypto";
import { Transaction, getOption, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const client = cluster.bridge.createClient();
  const matches = await startMatches(client, { count: 5, valueBytes: 8 });
  const large = await client.delegate("large", { keys: ["large"] });
  await sleep(3000);
  cluster.bridge.dropPackets(cluster.executors, cluster.voters, "ip length > 1400");
  if (!isControl)
    (
      await large.apply(new Transaction().put("large", randomBytes(getOption("bytes", 3000))))
    ).committed.catch(() => {});
  await sleep(20000);
  const countCommits = () => matches.reduce((sum, match) => sum + match.committedCount, 0);
  const earlierCount = countCommits();
  await sleep(25000);
  const { revertedCount, text } = summarizeMatches(matches);
  return {
    hasPassed: revertedCount === 0 && countCommits() > earlierCount,
    message: `small matches: ${text}; ${countCommits() - earlierCount} commits in the last 25 s`,
  };
});
