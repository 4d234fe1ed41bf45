// P5: the executor's uplink slows to 80 kbit/s while each checkpoint round has 240 kB. Its queue holds 20 s, and
// loses nothing. The executor is not paused. --control uses a queue of 1 s.
import { Cluster, hasFlag, reportVerdict, sleep } from "../support/bridge-cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

const cluster = await Cluster.start({ executorCount: 1 });
const matches = await startMatches(cluster.createClient(), {
  count: 8,
  valueBytes: 30_000,
  intervalMs: 400,
  options: { autoRevoke: false },
});
await sleep(6000);
if (summarizeMatches(matches).revertedCount > 0) throw new Error("a revert preceded the slowdown");
cluster.limitRate(cluster.executors[0], "out", 80, hasFlag("control") ? 1000 : 20_000);
await sleep(15_000);
const infos = await cluster.createClient(1).listDelegations();
if (infos.length !== matches.length) throw new Error(`the ledger lists ${infos.length} matches`);
const reasons = infos.filter(({ end }) => end?.isReverted).map(({ end }) => end.reason);
reportVerdict(
  reasons.length === 0,
  `${reasons.length} of ${matches.length} matches reverted [${[...new Set(reasons)]}]`,
);
