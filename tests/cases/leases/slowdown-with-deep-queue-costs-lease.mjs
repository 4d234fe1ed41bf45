// P5: the executor's uplink slows to 80 kbit/s while each checkpoint round has 240 kB. Its queue holds 20 s, and
// loses nothing. The executor is not paused. --control uses a queue of 1 s.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const matches = await startMatches(cluster.bridge.createClient(), {
    count: 8,
    valueBytes: 30_000,
    intervalMs: 400,
    options: { autoRevoke: false },
  });
  await sleep(6000);
  if (summarizeMatches(matches).revertedCount > 0)
    throw new Error("a revert preceded the slowdown");
  cluster.bridge.limitRate(cluster.executors[0], "out", 80, isControl ? 1000 : 20_000);
  await sleep(15_000);
  const infos = await cluster.bridge.createClient(1).listDelegations();
  if (infos.length !== matches.length) throw new Error(`the ledger lists ${infos.length} matches`);
  const reasons = infos.filter(({ end }) => end?.isReverted).map(({ end }) => end.reason);
  return {
    hasPassed: reasons.length === 0,
    message: `${reasons.length} of ${matches.length} matches reverted [${[...new Set(reasons)]}]`,
  };
});
