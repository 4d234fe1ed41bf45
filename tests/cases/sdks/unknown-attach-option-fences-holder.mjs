// `attach` with the unknown option `readOnly` must be refused, or must not fence the match's server.
// --control passes `slot: null`, which claims no slot.
import { isControl, runCase, Transaction } from "../support/client-cluster.mjs";

await runCase([], async ({ client, createClient }) => {
  const match = await client.delegate("match", { keys: ["score"] });
  const observer = await createClient();
  try {
    await observer.attach("match", isControl ? { slot: null } : { readOnly: true });
  } catch (error) {
    if (error.code !== "invalid") throw error;
  }
  try {
    await match.apply(new Transaction().add("score", 1));
  } catch (error) {
    if (error.code !== "displaced") throw error;
    return [false, "the server's handle is displaced"];
  }
  return [true, "the server keeps its slot"];
});
