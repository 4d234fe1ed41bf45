// A `Uint8Array` of another realm, which a `Buffer` is under jsdom, must be accepted as a value.
// With --control the array is of the SDK's realm.
import { runInNewContext, runInThisContext } from "node:vm";
import { isControl, runCase, Transaction } from "../support/client-cluster.mjs";

await runCase([], async ({ client }) => {
  const value = (isControl ? runInThisContext : runInNewContext)("Uint8Array.of(111, 107)");
  try {
    await client.write(new Transaction().put("key", value));
  } catch (error) {
    if (error.code !== "invalid") throw error;
    return [false, `the value is refused: ${error.message}`];
  }
  const text = (await client.read(["key"])).getText("key");
  return [text === "ok", `the record is "${text}", expected "ok"`];
});
