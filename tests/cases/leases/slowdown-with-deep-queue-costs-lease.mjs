// P5: the executor's uplink slows to 80 kbit/s while each checkpoint round has 240 kB. Its queue holds 20 s, and
// loses nothing. The lease expires, and a recovery timeout of 60 s must keep every transaction.
// --control uses a queue of 1 s.
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { checkNoLoss, startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const matches = await startMatches(cluster.bridge.createClient(), {
    count: 8,
    valueBytes: 30_000,
    intervalMs: 400,
    options: { autoRevoke: false, recoveryTimeoutMs: 60_000 },
  });
  await sleep(6000);
  if (summarizeMatches(matches).revertedCount > 0)
    throw new Error("a revert preceded the slowdown");
  const heal = cluster.bridge.limitRate(cluster.executors[0], "out", 80, isControl ? 1000 : 20_000);
  await sleep(15_000);
  // The recovery must commit on the slow link, which is too slow for the clients' snapshots.
  const observer = cluster.bridge.createClient(1);
  await waitUntil("no recovery is open", 200_000, async () =>
    (await observer.listDelegations()).every(({ end }) => end?.continuation.type !== "recoverable"),
  );
  heal();
  return checkNoLoss(matches, 60_000);
});
