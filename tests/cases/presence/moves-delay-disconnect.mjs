// Bug 378: each move or failover restarts the 5 s within which a silent player disconnects.
// 1. A player joins, and its network then drops everything.
// 2. The match's executor is drained 3 s later, so the match moves. The control drains nothing.
// 3. The owner must learn of the disconnect within 5 s of the silence, and 1 s for the delivery.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"] });
  const { executor } = await client.getDelegation(game.number);
  const network = await createNetwork(cluster.profilePath);
  await cluster
    .createClient({ createSocket: network.createSocket })
    .join(game.issueToken(1, { maySend: true }));
  // While it hears no player at all, an executor waits longer.
  await cluster.createClient().join(game.issueToken(2, { maySend: true }));
  await waitUntil("both players are connected", 30_000, () => game.connectedSlots.size === 2);
  await game.apply(new Transaction().add("score", 1));

  for (const route of [network.ledger, network.executor]) route.setPartitioned(true);
  const start = performance.now();
  await sleep(3000);
  const drain = isControl ? undefined : cluster.stopNode(executor, "SIGTERM");
  await waitUntil("slot 1 is disconnected", 30_000, () => !game.connectedSlots.has(1));
  const delayMs = Math.round(performance.now() - start);
  await drain;
  return { hasPassed: delayMs <= 6000, message: `slot 1 disconnected after ${delayMs} ms` };
});
