// A copy that is kept by a read and a watch shows one whole checkpoint.
// Trigger: an item joins a match, and moves to another key before the next checkpoint. With --control,
// a checkpoint commits in between. No record is private, and nothing fails.
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  await owner.write(new Transaction().put("item/ann", "sword"));
  const match = await owner.delegate("match", { keys: ["item/bob", "tick"] });

  const listing = await cluster.getJson("/v1/records/list?prefix=item/");
  const copies = {};
  const createCopy = (name) => {
    const copy = (copies[name] = {
      height: listing.height,
      keys: new Set(listing.records.map(({ key }) => key)),
    });
    return (height, records) => {
      for (const { key, value } of records.filter((record) => record.key.startsWith("item/")))
        value === null ? copy.keys.delete(key) : copy.keys.add(key);
      copy.height = height;
    };
  };
  for (const [name, path] of [
    ["HTTP prefix", "/v1/records/watch?prefix=item/&"],
    ["HTTP delegation", `/v1/delegations/${match.number}/watch?`],
  ]) {
    const updateCopy = createCopy(name);
    await cluster.openEventStream(`${path}after=${listing.height}`, undefined, (_, block) =>
      updateCopy(block.height, block.records),
    );
  }
  (async (updateCopy) => {
    for await (const { height, records } of owner.watch({ prefix: "item/" }, listing.height)) {
      updateCopy(
        height,
        records.keys.map((key) => ({ key, value: records.getValue(key) })),
      );
    }
  })(createCopy("SDK"));

  const beforeJoin = await match.apply(new Transaction().add("tick", 1));
  await startJoin(match, "item/ann");
  if (isControl) await (await match.apply(new Transaction().add("tick", 1))).committed;
  const deletion = await (
    await match.apply(new Transaction().delete("item/ann").put("item/bob", "sword"))
  ).committed;
  if (!isControl && (await beforeJoin.committed).height !== deletion.height)
    reportMissedTrigger("a checkpoint preceded the deletion");
  for (let round = 0; round < 3; round++)
    await (
      await match.apply(new Transaction().add("tick", 1))
    ).committed;

  const final = await cluster.getJson("/v1/records/list?prefix=item/");
  await waitUntil("the watches reach the listing", 20_000, () =>
    Object.values(copies).every(({ height }) => height > final.height),
  );
  const expected = final.records.map(({ key }) => key).join(" ");
  return createVerdict(
    Object.entries(copies).flatMap(([name, { keys }]) => {
      const actual = [...keys].sort().join(" ");
      return actual === expected
        ? []
        : [
            `three checkpoints later, the ${name} watch has the sword at [${actual}], and the ledger at [${expected}]`,
          ];
    }),
    "the watched copies equal the ledger",
  );
});
