// A pending late fee makes a replay impossible. A resume would close the recovery, so the handle
// must wait until the paused executor has committed its transaction.
// With --control, the handle has `autoResume` instead of `replay`, and loses nothing.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/cy", 100).add("pool", 50));
  const game = await client.delegate("match/1", {
    keys: ["pool", "wallet/ann"],
    checkpointIntervalMs: 60_000,
    recoveryTimeoutMs: 60_000,
    ...(isControl ? { autoResume: true } : { replay: true }),
  });
  const { executor, assignment } = await client.getDelegation("match/1");
  const { number } = assignment;
  const getEnd = async () => (await client.getDelegation(number)).end;

  const applied = await game.apply(new Transaction().transfer("pool", "wallet/ann", 50));
  cluster.signalNode(executor, "SIGSTOP");
  const fees = [{ source: "wallet/cy", target: "pool", amount: 10 }];
  void game.addKeys(["player/cy"], { fees });
  await waitUntil("the revert", 30_000, getEnd);
  const records = await client.read(["wallet/ann", "wallet/cy"]);
  if (records.getInteger("wallet/ann") !== 0n) throw new Error("a checkpoint preceded the pause");
  if (records.getInteger("wallet/cy") !== 90n) throw new Error("the join has paid no fee");
  await sleep(3000);
  cluster.signalNode(executor, "SIGCONT");

  const result = await settle(applied.committed, 30_000);
  const { continuation } = await getEnd();
  return {
    hasPassed: "value" in result,
    message: `the continuation is ${continuation.type}, and the commit is ${describeResult(result)}`,
  };
});
