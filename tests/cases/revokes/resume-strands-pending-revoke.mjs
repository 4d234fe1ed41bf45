// `resume` is called while a `revoke` is on its way. Either the delegation ends up active, or the revoke
// completes when the records are writable. With --control `resume` is not called.
import { describeResult, isControl, runCase, settle, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["board"] });
  const revoke = settle(game.revoke(), 40_000);
  if (!isControl) console.log(`resume: ${describeResult(await settle(game.resume(), 10_000))}`);
  await sleep(5000);
  const { end } = await client.getDelegation("match");
  const result = describeResult(await revoke);
  return {
    hasPassed: end === null || result === "ok",
    message: `after 5 s the delegation is ${end?.reason ?? "active"}; revoke: ${result}`,
  };
});
