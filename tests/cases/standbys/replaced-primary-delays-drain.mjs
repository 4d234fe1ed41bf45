// A drain ends soon once another executor has all of its matches.
// 1. A match has an attached standby. Its primary is paused for 10 s, and gets SIGTERM meanwhile.
// 2. Its standby is paused for 7 s. Both leases expire. The standby returns first, and recovers the match.
// 3. The primary returns, has nothing left to hand over, and must exit within 8 s.
// The primary is the executor whose lease expires first. With --control the standby is not paused.
import { Transaction, getTime, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const gameByExecutor = new Map();
  for (const { name } of cluster.executors) {
    const options = { standby: true, executor: name, checkpointIntervalMs: 60_000 };
    const game = await client.delegate(name, { keys: [name], ...options });
    await waitUntil("the standby is attached", 30_000, () => game.standby);
    gameByExecutor.set(name, game);
  }
  // The renewals that follow a block must have committed before the leases are compared.
  const leases = await waitUntil("a block that renews both leases", 30_000, async () => {
    const [leases, height] = await Promise.all([client.listLeases(), client.getHeight()]);
    return leases.some(({ renewalHeight }) => renewalHeight === height) && leases;
  });
  const [first, second] = leases.toSorted((a, b) => a.expiryHeight - b.expiryHeight || a.id - b.id);
  const [primary, standby] = [first, second].map((lease) => lease.executor);
  const applied = await gameByExecutor.get(primary).apply(new Transaction().add(primary, 1));
  const primaryPause = cluster.pauseNode(primary, 10_000);
  await sleep(100);
  const exit = cluster.stopNode(primary, "SIGTERM");
  if (!isControl) await cluster.pauseNode(standby, 7000);
  await applied.committed;
  await primaryPause;
  const startTime = getTime();
  await exit;
  const durationS = getTime() - startTime;
  return { hasPassed: durationS < 8, message: `the drain took ${durationS.toFixed(1)} s` };
});
