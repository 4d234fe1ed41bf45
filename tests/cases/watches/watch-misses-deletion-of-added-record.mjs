// A record that is added to a delegation, and deleted before the first checkpoint that covers the
// addition, is never reported as changed. A copy that follows a watch then has the item twice.
// With --control, another checkpoint covers the addition before the deletion.
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const keys = ["item/ann/sword", "item/cy/sword"];
  await client.write(new Transaction().put("item/cy/sword", "sword-1"));
  const game = await client.delegate("match/1", { keys: ["item/ann/sword", "turn"] });
  const first = await client.read(keys);
  const copies = [{ prefix: "item/" }, { delegation: game.number }].map((filter) => {
    const values = new Map(keys.map((key) => [key, first.getText(key)]));
    const copy = { filter, values, height: first.height };
    (async () => {
      for await (const { height, records } of client.watch(filter, first.height)) {
        for (const key of records.keys) values.set(key, records.getText(key));
        copy.height = height;
      }
    })().catch(() => {});
    return copy;
  });

  const beforeJoin = await game.apply(new Transaction().put("turn", "0"));
  await startJoin(game, "item/cy/sword");
  if (isControl) await (await game.apply(new Transaction().put("turn", "1"))).committed;
  const move = new Transaction().delete("item/cy/sword").put("item/ann/sword", "sword-1");
  const { height } = await (await game.apply(move)).committed;
  if (!isControl && (await beforeJoin.committed).height !== height)
    reportMissedTrigger("a checkpoint preceded the deletion");
  await waitUntil("the watches pass the commit", 30_000, () =>
    copies.every((it) => it.height >= height + 10),
  );

  const records = await client.read(keys);
  const expected = JSON.stringify(keys.map((key) => [key, records.getText(key)]));
  console.log(`read at height ${records.height}: ${expected}`);
  return createVerdict(
    copies.flatMap(({ filter, values, height }) => {
      const actual = JSON.stringify(keys.map((key) => [key, values.get(key)]));
      return actual === expected
        ? []
        : [`the watch of ${JSON.stringify(filter)} has ${actual} at height ${height}`];
    }),
    "both watches report the deletion of an added record",
  );
});
