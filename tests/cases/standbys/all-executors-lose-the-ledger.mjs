// P6: all three executors lose the ledger for 10 s, so every lease expires. The matches have standbys,
// and must lose no transaction. --control leaves out the cut.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { checkNoLoss, startMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, bridge: true });
  const matches = await startMatches(cluster.bridge.createClient(), {
    count: 30,
    valueBytes: 100,
    options: { standby: true },
  });
  if (!isControl) {
    const heal = cluster.bridge.dropPackets(cluster.executors, cluster.ledgerNodes, "", true);
    await sleep(10_000);
    heal();
  }
  return checkNoLoss(matches, 40_000);
});
