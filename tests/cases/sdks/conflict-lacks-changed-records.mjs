// `ConflictError.records` must have the delegation's records, among them the changed key. Here that key
// was added after the handle's last snapshot. With --control it is one of the original keys.
import { Transaction, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const game = await client.delegate(
    "match",
    isControl ? { keys: ["board", "unit/1"] } : { keys: ["board"], prefixes: ["unit/"] },
  );
  await (
    await game.apply(new Transaction().put("unit/1", "archer"))
  ).committed;
  await game.revoke();
  await client.write(new Transaction().put("unit/1", "sold"));
  const { error } = await settle(game.resume(), 20_000);
  if (error?.code !== "resume_conflict") throw new Error(`resume gave ${error?.code}`);
  const isComplete = error.changedKeys.every((key) => error.records.keys.includes(key));
  return {
    hasPassed: isComplete,
    message: `changedKeys is [${error.changedKeys}], and records has [${error.records.keys}]`,
  };
});
