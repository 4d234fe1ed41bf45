// `attach` with the unknown option `readOnly` must be refused, or must not fence the match's server.
// --control passes `slot: null`, which claims no slot.
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const match = await client.delegate("match", { keys: ["score"] });
  const observer = await cluster.connect();
  try {
    await observer.attach("match", isControl ? { slot: null } : { readOnly: true });
  } catch (error) {
    if (error.code !== "invalid") throw error;
  }
  try {
    await match.apply(new Transaction().add("score", 1));
  } catch (error) {
    if (error.code !== "displaced") throw error;
    return { hasPassed: false, message: "the server's handle is displaced" };
  }
  return { hasPassed: true, message: "the server keeps its slot" };
});
