// The watch of a delegation omits the credits that are held for its records, and the refunds and
// credits of its abandonment. With --control, a watch of the records' prefix is used.
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 100));
  const fees = [{ source: "wallet/ann", target: "pool", amount: 10 }];
  const game = await client.delegate("match/1", { keys: ["pool"], fees });
  const describePool = (records) =>
    `${records.getInteger("pool")} with ${records.getHeldCredit("pool")} held`;
  const first = await client.read(["pool"]);
  let [watched, watchedHeight] = [describePool(first), first.height];
  (async () => {
    const filter = isControl ? { prefix: "pool" } : { delegation: game.number };
    for await (const { height, records } of client.watch(filter, first.height)) {
      if (records.keys.includes("pool")) watched = describePool(records);
      watchedHeight = height;
    }
  })().catch(() => {});

  const violations = [];
  async function compareWithRead(event) {
    const records = await client.read(["pool"]);
    await waitUntil("the watch passes the read", 30_000, () => watchedHeight > records.height);
    const expected = describePool(records);
    if (watched !== expected)
      violations.push(`after ${event} the watch has ${watched}, and a read ${expected}`);
  }
  await client.write(new Transaction().credit("wallet/ann", "pool", 3));
  await compareWithRead("a credit");
  await game.revoke();
  await game.abandon();
  await compareWithRead("the abandonment");
  return createVerdict(violations, "the watch reports the held credit and the refund");
});
