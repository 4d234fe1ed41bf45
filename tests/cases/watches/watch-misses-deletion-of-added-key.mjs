// A watch has "the records whose value or lock changed" (docs/reference/http-api.md).
// A player joins a match with a potion, and one transaction then deletes the potion and raises the
// health. A copy that is kept from a read and a watch, as that page describes, must equal a read.
// With --control a checkpoint commits between the join and the transaction.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

const KEYS = ["game/health", "game/potion"];

repeatUntilTriggered();
await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().put("game/health", "10").put("game/potion", "full"));
  const game = await client.delegate("match", { keys: ["game/health"] });
  const initial = await client.read(KEYS);
  const copies = [{ prefix: "game/" }, { delegation: game.number }].map((filter) => {
    const copy = {
      filter,
      height: initial.height,
      values: Object.fromEntries(KEYS.map((key) => [key, initial.getText(key)])),
    };
    (async () => {
      for await (const block of client.watch(filter, initial.height)) {
        for (const key of block.records.keys) copy.values[key] = block.records.getText(key);
        copy.height = block.height;
      }
    })();
    return copy;
  });

  const beforeJoin = await game.apply(new Transaction().put("game/health", "11"));
  await startJoin(game, "game/potion");
  if (isControl) await (await game.apply(new Transaction().put("game/health", "9"))).committed;
  const deletion = await (
    await game.apply(new Transaction().delete("game/potion").put("game/health", "60"))
  ).committed;
  if (!isControl && (await beforeJoin.committed).height !== deletion.height)
    reportMissedTrigger("a checkpoint preceded the deletion");
  await (
    await game.apply(new Transaction().put("game/health", "59"))
  ).committed;
  await sleep(2000);

  const records = await client.read(KEYS);
  await waitUntil("the watches", 30_000, () =>
    copies.every((copy) => copy.height >= records.height),
  );
  const expected = JSON.stringify(
    Object.fromEntries(KEYS.map((key) => [key, records.getText(key)])),
  );
  console.log(`read at height ${records.height}: ${expected}`);
  for (const copy of copies)
    console.log(
      `watch ${JSON.stringify(copy.filter)} at height ${copy.height}: ${JSON.stringify(copy.values)}`,
    );
  const wrongCount = copies.filter((copy) => JSON.stringify(copy.values) !== expected).length;
  return {
    hasPassed: wrongCount === 0,
    message: `${wrongCount} of ${copies.length} watches omitted the committed deletion of game/potion`,
  };
});
