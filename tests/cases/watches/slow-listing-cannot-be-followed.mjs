// A mirror lists a prefix, and then follows it from the listing's height. The mirror takes 20 s to store
// the listing, as it would for 2 million records, and must still get a later write. With --control it takes no time.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().put("item/listed", "1"));
  const { value: page } = await client.listRecords("item/").next();
  await client.write(new Transaction().put("item/later", "1"));
  if (!isControl) await sleep(20_000);
  const waitForWrite = async () => {
    for await (const { records } of client.watch({ prefix: "item/" }, page.height))
      if (records.keys.includes("item/later")) return "received";
  };
  const result = await settle(waitForWrite(), 15_000);
  return { hasPassed: "value" in result, message: `the later write: ${describeResult(result)}` };
});
