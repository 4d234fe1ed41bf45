// BR-1 and P7: after `leasehold revoke` has returned, the old executor no longer changes the ledger.
// 1. A match holds a pool of 10. Its executor applies a transfer of the pool to `prize`, and is paused.
// 2. `leasehold revoke` returns, and a read shows the pool of 10 and no prize.
// 3. The executor continues. Nobody writes.
// 4. 8 s later, a read must show the same balances.
// --control kills the executor in step 3.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const readBalances = async () => {
    const records = await client.read(["pool", "prize"]);
    return `pool ${records.getInteger("pool")}, prize ${records.getInteger("prize")}`;
  };
  await client.write(new Transaction().add("pool", 10));
  const game = await client.delegate("match", {
    keys: ["pool", "prize"],
    checkpointIntervalMs: 30_000,
    recoveryTimeoutMs: 20_000,
  });

  await game.apply(new Transaction().transfer("pool", "prize", 10));
  cluster.signalNode("executor-1", "SIGSTOP");
  console.log(await cluster.runCommand("client", "revoke", game.number));
  const before = await readBalances();
  if (!before.endsWith("prize 0")) throw new Error("the transfer committed before the pause");
  cluster.signalNode("executor-1", isControl ? "SIGKILL" : "SIGCONT");
  await sleep(8000);
  const after = await readBalances();
  return {
    hasPassed: before === after,
    message: `when the command returned: ${before}; 8 s later: ${after}`,
  };
});
