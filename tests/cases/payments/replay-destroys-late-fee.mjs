// A successor applies a pending late fee before the replayed transactions, although they preceded
// it. A replayed delete or put then destroys the fee, also if a version guard protects it.
// With --control, the executor is not killed.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
const PASS_MESSAGE = "the replay keeps the late fee";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/cy", 100).add("pool", 50));
  const options = { keys: ["pool", "wallet/ann"], replay: true, checkpointIntervalMs: 10_000 };
  const game = await client.delegate("match/1", options);
  const events = [];
  game.addListener(({ type }) => ["replayed", "rolled_back"].includes(type) && events.push(type));
  const { executor } = await client.getDelegation("match/1");

  // Ann wins the round. The guard ensures that the deleted pool is empty.
  const state = await game.read();
  const payout = new Transaction().expectUnchanged(state, ["pool"]);
  const applied = await game.apply(
    payout.transfer("pool", "wallet/ann", state.getInteger("pool")).delete("pool"),
  );
  // Cy joins only after that transaction has been acknowledged.
  await startJoin(game, "player/cy", {
    fees: [{ source: "wallet/cy", target: "pool", amount: 10 }],
  });
  console.log(`before the fault, the executor has pool=${(await game.read()).getInteger("pool")}`);
  if (!isControl) cluster.signalNode(executor, "SIGKILL");
  const outcome = await applied.committed.then(
    () => "committed",
    (error) => error.code,
  );
  game.acknowledgeRollback();
  await game.finish();
  if (!isControl && events.length === 0) reportMissedTrigger("the checkpoint preceded the kill");

  const keys = ["wallet/cy", "wallet/ann", "pool"];
  const records = await client.read(keys);
  const total = keys.reduce(
    (sum, key) => sum + records.getInteger(key) + records.getHeldCredit(key),
    0n,
  );
  console.log(
    `events: ${events}; ${keys.map((key) => `${key}=${records.getInteger(key)}`).join(" ")}`,
  );
  const prize = records.getInteger("wallet/ann");
  if (prize !== { committed: 50n, rolled_back: 0n }[outcome])
    return createVerdict([`the payout is ${outcome}, and Ann has ${prize}`], PASS_MESSAGE);
  return createVerdict(total === 150n ? [] : [`the total is ${total}, expected 150`], PASS_MESSAGE);
});
