// A copy that is kept by a read and a watch must equal the ledger's public records.
// Trigger: a match declares the private prefix "item/". With --control it declares none.
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  await owner.write(
    new Transaction().put("item/ann/sword", "sword").put("item/cy/shield", "shield"),
  );

  const reader = cluster.createClient({ key: undefined });
  const listing = await cluster.getJson("/v1/records/list?prefix=item/");
  const copies = Object.fromEntries(
    ["HTTP", "SDK"].map((name) => [
      name,
      { height: listing.height, keys: new Set(listing.records.map(({ key }) => key)) },
    ]),
  );
  const updateCopy = (copy, height, records) => {
    for (const { key, value } of records)
      value === null ? copy.keys.delete(key) : copy.keys.add(key);
    copy.height = height;
  };
  await cluster.openEventStream(
    `/v1/records/watch?prefix=item/&after=${listing.height}`,
    undefined,
    (_, block) => updateCopy(copies.HTTP, block.height, block.records),
  );
  (async () => {
    for await (const { height, records } of reader.watch({ prefix: "item/" }, listing.height)) {
      updateCopy(
        copies.SDK,
        height,
        records.keys.map((key) => ({ key, value: records.getValue(key) })),
      );
    }
  })();

  const match = await owner.delegate("match", {
    prefixes: ["item/cy/", "item/di/"],
    privatePrefixes: isControl ? [] : ["item/"],
  });
  // No delegation ever holds these two records.
  await owner.write(new Transaction().delete("item/ann/sword").put("item/bob/sword", "sword"));
  // These two are private until the outcome.
  await (
    await match.apply(new Transaction().delete("item/cy/shield").put("item/di/shield", "shield"))
  ).committed;
  await match.finish();

  const final = await cluster.getJson("/v1/records/list?prefix=item/");
  await waitUntil("the watches pass the outcome", 20_000, () =>
    Object.values(copies).every(({ height }) => height > final.height + 5),
  );
  const expected = final.records.map(({ key }) => key).join(" ");
  console.log(`ledger: ${expected}`);
  return createVerdict(
    Object.entries(copies).flatMap(([name, { keys }]) => {
      const actual = [...keys].sort().join(" ");
      return actual === expected
        ? []
        : [
            `after the outcome, the ${name} watch's copy is [${actual}], and the ledger has [${expected}]`,
          ];
    }),
    "the watched copy equals the ledger",
  );
});
