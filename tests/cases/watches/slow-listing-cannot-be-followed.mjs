// A mirror follows a prefix from its existing records, by the recipe of docs/reference/history.md. It takes 20 s to store the first
// of several pages, as it would for 2 million records, while a listed record is deleted and another is added.
// It must end with the ledger's records. With --control it takes no time.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const RECORD_COUNT = 60;

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, archiveCount: 1 });
  const client = await cluster.connect();
  const keys = Array.from({ length: RECORD_COUNT }, (_, index) => `item/listed/${100 + index}`);
  await Promise.all(
    keys.map((key) => client.write(new Transaction().put(key, new Uint8Array(50_000)))),
  );
  const mirror = new Set();
  const followChanges = async () => {
    for await (const { height, changes } of client.followChanges("item/")) {
      if (mirror.size === 0) {
        if (height !== null) throw new Error("the listing has only one page");
        await client.write(new Transaction().delete(keys[0]).delete(keys.at(-1)));
        await client.write(new Transaction().put("item/later", "1"));
        if (!isControl) await sleep(20_000);
      }
      for (const { key, value } of changes) mirror[value ? "add" : "delete"](key);
      if (mirror.has("item/later")) return mirror.size;
    }
  };
  const result = await settle(followChanges(), 35_000);
  const hasPassed =
    "value" in result && String([...mirror]) === String([...keys.slice(1, -1), "item/later"]);
  return { hasPassed, message: `the mirror's records: ${describeResult(result)}` };
});
