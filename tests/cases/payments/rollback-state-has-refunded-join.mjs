// P1: the state of a rollback must not have a join that never takes effect.
// Trigger: the join is pending at the revert, and the match is then abandoned. With --control it commits first.
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  await owner.write(new Transaction().add("wallet", 100));
  const match = await owner.delegate("match", {
    keys: ["pool", "score"],
    executor: "executor-1",
    checkpointIntervalMs: 60_000,
  });
  const submitJoin = () =>
    match
      .addKeys(["seat"], { fees: [{ source: "wallet", target: "pool", amount: 10 }] })
      .then(() => "success")
      .catch((error) => error.code);
  const earlyResult = isControl ? await submitJoin() : undefined;
  const applied = await match.apply(new Transaction().add("score", 1));
  process.kill(cluster.getNode("executor-1").pid, "SIGKILL");
  const pendingResult = earlyResult ?? submitJoin();
  await waitUntil("the join's fee", 10_000, async () => {
    return (await owner.read(["wallet"])).getInteger("wallet") === 90n;
  });
  const { code, state } = await applied.committed.catch((error) => error);
  if (code !== "rolled_back") throw new Error(`expected rolled_back, got ${code}`);

  // A write to one of its records abandons the resumable match.
  await owner.write(new Transaction().put("score", "reset"));
  const result = await pendingResult;
  const balance = (await owner.read(["wallet"])).getInteger("wallet");
  if (balance !== 100n) throw new Error(`expected the refunded balance 100, got ${balance}`);
  const summary = `the join got ${result}, the wallet has ${balance}, and the rollback's state has the keys [${state.keys}]`;
  console.log(summary);
  return createVerdict(
    state.keys.includes("seat") === (result === "success") ? [] : [summary],
    "the rollback's state has the join only if it succeeded",
  );
});
