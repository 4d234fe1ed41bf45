// The balances and held credits of one read keep their total.
// Two credits of 10^19 go to a locked record. With --control, they are of 9 * 10^18, so that their sum fits 64 bits.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const amount = isControl ? 9n * 10n ** 18n : 10n ** 19n;
  const keys = ["wallet/ann", "wallet/bob", "pool"];
  await client.write(
    new Transaction()
      .add(keys[0], amount / 2n)
      .add(keys[0], amount / 2n)
      .add(keys[1], amount / 2n)
      .add(keys[1], amount / 2n),
  );
  await client.delegate("match", { keys: ["pool"] });
  // A refusal also keeps the total.
  for (const wallet of keys.slice(0, 2))
    await client.write(new Transaction().credit(wallet, "pool", amount)).catch(console.log);
  const records = await client.read(keys);
  const total = keys.reduce(
    (sum, key) => sum + records.getInteger(key) + records.getHeldCredit(key),
    0n,
  );
  return createVerdict(
    total === 2n * amount ? [] : [`the read's total is ${total}, expected ${2n * amount}`],
    "the read keeps the total",
  );
});
