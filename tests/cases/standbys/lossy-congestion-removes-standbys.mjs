// P6: congestion with a short queue on every executor's link must not leave matches without their standby.
// No executor fails, and automatic revokes are off. --control leaves out the congestion.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches } from "../support/bridge-matches.mjs";

const [RATE_KBIT, QUEUE_MS, DURATION_MS] = [1000, 10, 40_000];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, bridge: true });
  const matches = await startMatches(cluster.bridge.createClient(0), {
    count: 40,
    valueBytes: 8000,
    intervalMs: 200,
    options: { standby: true, autoRevoke: false },
  });
  if (!isControl)
    for (const node of cluster.executors)
      cluster.bridge.limitRate(node, "out", RATE_KBIT, QUEUE_MS);
  const observer = cluster.bridge.createClient(1);
  const unprotectedNames = new Set();
  for (const deadline = Date.now() + DURATION_MS; Date.now() < deadline; await sleep(400)) {
    for (const { name, standby } of await observer.listDelegations())
      if (standby === null) unprotectedNames.add(name);
  }
  return {
    hasPassed: unprotectedNames.size === 0,
    message: `${unprotectedNames.size} of ${matches.length} matches lost their standby`,
  };
});
