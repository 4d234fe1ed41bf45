// A transaction initializes the pool, `addKeys` pays a fee into it, and a guarded transaction pays the pool
// out. Then the executor dies. The fee must not be both refunded and paid out.
// With --control the executor is not killed.
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { recordEvents } from "../support/delegations.mjs";
import { isReverted, startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const keys = ["pool", "prize", "wallet/cy"];
  await client.write(new Transaction().put("pool", "none").add("wallet/cy", 100));
  const game = await client.delegate("match", {
    keys: ["pool", "prize"],
    executor: "executor-1",
    replay: true,
    checkpointIntervalMs: 5000,
  });
  const events = recordEvents(game);
  const beforeJoin = await game.apply(new Transaction().put("pool", new Uint8Array(8)));
  await startJoin(game, "player/cy", {
    fees: [{ source: "wallet/cy", target: "pool", amount: 10 }],
  });
  const state = await game.read();
  await game.apply(
    new Transaction()
      .expectUnchanged(state, ["pool"])
      .put("pool", new Uint8Array(8))
      .add("prize", state.getInteger("pool")),
  );
  if (!isControl) {
    cluster.signalNode("executor-1", "SIGKILL");
    await waitUntil("the successor", 40_000, () => events.some(({ type }) => type === "opened"));
  }
  game.acknowledgeRollback();
  await game.finish();
  if (!isControl && !(await isReverted(beforeJoin)))
    reportMissedTrigger("the checkpoint preceded the kill");
  const records = await client.read(keys);
  const getBalance = (key) =>
    (records.getText(key) === "none" ? 0n : records.getInteger(key)) + records.getHeldCredit(key);
  const total = keys.reduce((sum, key) => sum + getBalance(key), 0n);
  console.log(`events: ${events.map(({ type }) => type).join(", ")}`);
  return {
    hasPassed: total === 100n,
    message: `the total is ${total}, expected 100 (${keys.map((key) => `${key}=${getBalance(key)}`).join(", ")})`,
  };
});
