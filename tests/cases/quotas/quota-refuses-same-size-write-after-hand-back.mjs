// At a quota, a write that keeps or reduces a record's size gets quota_exceeded for 10 minutes
// after its delegation was reverted, or finished on a successor.
// With --control, both delegations finish on their first executor.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const wallets = ["wallet/a", "wallet/b", "wallet/c", "wallet/d", "wallet/e", "wallet/f"];
  const initial = wallets.reduce((it, key) => it.add(key, 100), new Transaction());
  await client.write(initial.put("note", "x".repeat(1000)).put("filler", "x".repeat(60_000)));
  const [first, second] = (await client.listLeases()).map((lease) => lease.executor);
  const reverted = await client.delegate("reverted", {
    keys: ["wallet/a", "wallet/b", "note"],
    executor: first,
  });
  const resumed = await client.delegate("resumed", {
    keys: ["wallet/c", "wallet/d"],
    executor: first,
    autoResume: true,
  });
  const quota = await cluster.runJsonCommand("admin", "quota", "--default", "50KiB");
  if (quota.error || !second) throw new Error(JSON.stringify(quota));

  if (isControl) await reverted.finish();
  else cluster.signalNode(first, "SIGKILL");
  await client.waitUntilWritable(["wallet/a", "wallet/b"]);
  await sleep(2000);
  resumed.acknowledgeRollback();
  await resumed.finish();
  await sleep(20_000);

  await client.write(new Transaction().transfer("wallet/e", "wallet/f", 1));
  const writes = {
    "a transfer between records of the reverted delegation": new Transaction().transfer(
      "wallet/a",
      "wallet/b",
      1,
    ),
    "a put that reduces one from 1000 bytes to 1": new Transaction().put("note", "x"),
    "a transfer between records of the finished delegation": new Transaction().transfer(
      "wallet/c",
      "wallet/d",
      1,
    ),
  };
  const violations = [];
  for (const [description, transaction] of Object.entries(writes)) {
    await client.write(transaction).catch((error) => {
      console.log(`${description}: ${error.message}`);
      violations.push(`${description} got ${error.code}`);
    });
  }
  return createVerdict(violations, "writes that do not grow continue at the quota");
});
