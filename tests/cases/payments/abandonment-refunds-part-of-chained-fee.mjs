// A match takes 100 from a wallet into a stack, and 10 from that stack into the pool. It is abandoned without a transaction.
// With --join, `addKeys` pays both fees. With --control, the 10 are paid from the wallet.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/cy", 1000));
  const fees = [
    { source: "wallet/cy", target: "stack/cy", amount: 100 },
    { source: isControl ? "wallet/cy" : "stack/cy", target: "pool", amount: 10 },
  ];
  const isJoin = process.argv.includes("--join");
  const game = await client.delegate(
    "match/1",
    isJoin ? { keys: ["pool"] } : { keys: ["pool", "stack/cy"], fees },
  );
  if (isJoin) await game.addKeys(["stack/cy"], { fees });
  await game.abandon();
  const records = await client.read(["wallet/cy", "stack/cy"]);
  const [wallet, stack] = records.keys.map((key) => records.getInteger(key));
  return createVerdict(
    wallet === 1000n
      ? []
      : [`after the abandonment the wallet has ${wallet} of 1000, and stack/cy has ${stack}`],
    "an abandoned match refunds all of its fees",
  );
});
