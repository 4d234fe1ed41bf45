// The mirror image of bug 432: if both executors fail, the one that returns within the recovery timeout has every transaction.
// 1. A match with an attached standby applies a transaction, which no checkpoint has yet.
// 2. Its standby is paused for 7 s. Its primary is killed 100 ms into that pause, and stays down.
// 3. Both leases expire. The standby returns, and has acknowledged the transaction, so that must commit.
// The standby is the executor whose lease expires first. With --control it is the other one.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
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
  const [primary, standby] = (isControl ? [first, second] : [second, first]).map(
    (lease) => lease.executor,
  );
  const game = gameByExecutor.get(primary);
  const eventTypes = [];
  game.addListener(({ type }) => eventTypes.push(type));
  const applied = await game.apply(new Transaction().add(primary, 1));
  const pause = cluster.pauseNode(standby, 7000);
  await sleep(100);
  await cluster.stopNode(primary);
  await pause;
  const result = await settle(applied.committed, 30_000);
  const { executor, end } = await client.getDelegation(applied.delegation);
  return {
    hasPassed: "value" in result,
    message:
      `the commit: ${describeResult(result)}; the primary was ${primary}, the ledger names ${executor}, ` +
      `the continuation is ${end?.continuation.type}, and the handle reported ${eventTypes.includes("failed_over") ? "a" : "no"} failover`,
  };
});
