// The balances and held credits of one read keep their total.
// Three finishes each credit 9 * 10^18 to a locked record. With --control two do, so that their sum fits 64 bits.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const AMOUNT = 9n * 10n ** 18n;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const sources = isControl ? ["a", "b"] : ["a", "b", "c"];
  await client.delegate("match", { keys: ["pool"] });
  for (const source of sources) {
    const match = await client.delegate(source, { keys: [source] });
    await match.finish(new Transaction().add(source, AMOUNT).credit(source, "pool", AMOUNT));
  }
  const held = (await client.read(["pool"])).getHeldCredit("pool");
  const expected = BigInt(sources.length) * AMOUNT;
  return createVerdict(
    held === expected ? [] : [`the held credit is ${held}, expected ${expected}`],
    "the read reports all held credits",
  );
});
