// `resetSlot` frees a slot for a new player. The previous one sends a transaction of 500 kB, which is refused and counts toward
// the slot's 2 kB/s. The new player's first transaction must not wait for that. With --control the transaction has 10 bytes.
import { Transaction, describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const game = await (await cluster.connect()).delegate("match", { keys: ["hand"] });
  const scope = { keys: ["hand"], operations: ["put"], bytesPerSecond: 2000 };
  const joinMatch = () => cluster.createClient({ key: undefined }).join(game.issueToken(1, scope));
  const transaction = new Transaction();
  for (let count = 0; count < 10; count++)
    transaction.put("hand", new Uint8Array(isControl ? 1 : 50_000));
  await settle((await joinMatch()).apply(transaction), 10_000);

  await game.resetSlot(1);
  const result = await settle(
    (await joinMatch()).apply(new Transaction().put("hand", "a")),
    15_000,
  );
  const message = `the new player's transaction: ${describeResult(result)}`;
  return { hasPassed: "value" in result, message };
});
