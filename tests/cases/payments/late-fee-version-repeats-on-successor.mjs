// A late fee gives its target the version of the add_keys transaction. A successor applies the fee
// again, to another balance and with the same version, so a guard from the lost state holds.
// With --control, the fee is paid by a transaction on the executor instead.
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { isReverted, startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
const PASS_MESSAGE = "a version of the lost state does not match on the successor";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(
    new Transaction().add("wallet/cy", 100).add("wallet/ann", 400).add("pool", 100),
  );
  const options = {
    keys: ["pool", "wallet/ann", "prize"],
    autoResume: true,
    checkpointIntervalMs: 10_000,
  };
  const game = await client.delegate("match/1", options);
  const { executor, assignment } = await client.getDelegation("match/1");

  const beforeJoin = await game.apply(new Transaction().transfer("wallet/ann", "pool", 300));
  if (isControl) await game.apply(new Transaction().transfer("wallet/ann", "pool", 10));
  else
    await startJoin(game, "player/cy", {
      fees: [{ source: "wallet/cy", target: "pool", amount: 10 }],
    });
  const lost = await game.read();
  cluster.signalNode(executor, "SIGKILL");
  await waitUntil("a successor", 30_000, () => game.number !== assignment.number);
  if (!(await isReverted(beforeJoin))) {
    reportMissedTrigger("the checkpoint preceded the kill");
    return createVerdict([], PASS_MESSAGE);
  }
  if (!game.acknowledgeRollback()) throw new Error("the handle reported no rollback");
  const kept = await game.read();
  const describe = (state) => `${state.getInteger("pool")} at version ${state.getVersion("pool")}`;
  console.log(`pool: ${describe(lost)} before the revert, and ${describe(kept)} on the successor`);

  const payout = new Transaction().expectVersion("pool", lost.getVersion("pool"));
  const result = await game
    .apply(payout.delete("pool").put("prize", lost.getValue("pool")))
    .catch((error) => error);
  await game.finish();
  const keys = ["wallet/cy", "wallet/ann", "pool", "prize"];
  const records = await client.read(keys);
  const total = keys.reduce(
    (sum, key) => sum + records.getInteger(key) + records.getHeldCredit(key),
    0n,
  );
  return createVerdict(
    result.code === "operation_failed"
      ? []
      : [`the stale version guard held, and the total is ${total}, expected 600`],
    PASS_MESSAGE,
  );
});
