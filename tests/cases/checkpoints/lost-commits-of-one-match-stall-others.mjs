// P5: the path from an executor to the voters drops full-size packets. Only one match has checkpoints of that size.
// The small matches must keep committing. --control leaves out the large match's writes, and keeps the fault.
import { randomBytes } from "node:crypto";
import {
  Cluster,
  getOption,
  hasFlag,
  reportVerdict,
  sleep,
  Transaction,
} from "../support/bridge-cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

const cluster = await Cluster.start({ executorCount: 1 });
const client = cluster.createClient();
const matches = await startMatches(client, { count: 5, valueBytes: 8 });
const large = await client.delegate("large", { keys: ["large"] });
await sleep(3000);
cluster.dropPackets(cluster.executors, cluster.voters, "ip length > 1400");
if (!hasFlag("control"))
  (
    await large.apply(new Transaction().put("large", randomBytes(getOption("bytes", 3000))))
  ).committed.catch(() => {});
await sleep(20000);
const countCommits = () => matches.reduce((sum, match) => sum + match.committedCount, 0);
const earlierCount = countCommits();
await sleep(25000);
const { revertedCount, text } = summarizeMatches(matches);
reportVerdict(
  revertedCount === 0 && countCommits() > earlierCount,
  `small matches: ${text}; ${countCommits() - earlierCount} commits in the last 25 s`,
);
