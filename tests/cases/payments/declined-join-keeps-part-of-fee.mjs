// A join pays 100 from a wallet into an added stack, and 10 from that stack into the held pool.
// If the executor declines it, the wallet's refund runs before the 10 return to the stack.
// With --control, the 10 are paid from the wallet.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/cy", 1000));
  const game = await client.delegate("match/1", {
    keys: ["pool"],
    prefixes: ["unit/"],
    checkpointIntervalMs: 60_000,
  });
  const units = Array.from({ length: 1023 }, (_, index) => `unit/${index}`);
  await game.apply(
    units.reduce((transaction, key) => transaction.put(key, "x"), new Transaction()),
  );
  const fees = [
    { source: "wallet/cy", target: "stack/cy", amount: 100 },
    { source: isControl ? "wallet/cy" : "stack/cy", target: "pool", amount: 10 },
  ];
  const error = await game.addKeys(["stack/cy"], { fees }).catch((it) => it);
  if (error?.code !== "join_refunded") throw new Error(`expected join_refunded, got ${error}`);
  const records = await client.read(["wallet/cy", "stack/cy"]);
  const [wallet, stack] = records.keys.map((key) => records.getInteger(key));
  return createVerdict(
    wallet === 1000n
      ? []
      : [`after join_refunded the wallet has ${wallet} of 1000, and stack/cy has ${stack}`],
    "a declined join refunds all of its fees",
  );
});
