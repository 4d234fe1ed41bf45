// A `resume` and an `extend` time out with `OutcomeUnknownError`. Their match has finished, so the
// ledger refuses both. `resolveTransaction` must not report that they took effect.
// With --control the refused request is a write.
import { Transaction, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const { ledger, createSocket } = await createNetwork(cluster.profilePath);
  const server = await cluster.connect({ createSocket, timeoutMs: 3000 });
  const game = await server.delegate("match", { keys: ["board"] });
  await game.finish();
  const requests = isControl
    ? { write: () => server.write(new Transaction().add("wallet", -1)) }
    : { resume: () => server.resume(game.number), extend: () => game.extend(3_600_000) };
  const confirmedNames = [];
  for (const [name, sendRequest] of Object.entries(requests)) {
    ledger.dropsResponses = false;
    await server.write(new Transaction().put("warm-up", "1"));
    const result = settle(sendRequest(), 30_000);
    // `extend` reads the height before it submits its transaction.
    setTimeout(() => (ledger.dropsResponses = true), 100);
    const { error } = await result;
    if (error?.code !== "outcome_unknown") throw new Error(`${name} did not time out: ${error}`);
    if (!error.transactionId) continue;
    const receipt = await client.resolveTransaction(error);
    console.log(`${name}: ${JSON.stringify(receipt)}`);
    if (receipt?.result.type === "ok") confirmedNames.push(name);
  }
  return {
    hasPassed: confirmedNames.length === 0,
    message: `refused requests with a successful receipt: ${confirmedNames.join(", ") || "none"}`,
  };
});
