// A `Uint8Array` of another realm, which a `Buffer` is under jsdom, must be accepted as a value.
// With --control the array is of the SDK's realm.
import { runInNewContext, runInThisContext } from "node:vm";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const value = (isControl ? runInThisContext : runInNewContext)("Uint8Array.of(111, 107)");
  try {
    await client.write(new Transaction().put("key", value));
  } catch (error) {
    if (error.code !== "invalid") throw error;
    return { hasPassed: false, message: `the value is refused: ${error.message}` };
  }
  const text = (await client.read(["key"])).getText("key");
  return { hasPassed: text === "ok", message: `the record is "${text}", expected "ok"` };
});
