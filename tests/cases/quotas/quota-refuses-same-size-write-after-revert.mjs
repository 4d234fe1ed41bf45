// P4: at a quota, a write that keeps or reduces a record's size continues, also after a revert.
// Trigger: the record's delegation was reverted. With --control it finishes instead.
// With --chain, the chain's limit is full instead of the principal's. With --moved, the delegation is
// moved by a drain and then finishes.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const records = new Transaction()
    .add("wallet/ann", 100)
    .add("wallet/bob", 100)
    .put("item/1", "a long description");
  for (let index = 0; index < 4; index++) records.put(`filler/${index}`, new Uint8Array(60_000));
  await owner.write(records);
  const keys = ["wallet/ann", "wallet/bob", "item/1"];
  const match = await owner.delegate("match", { keys, executor: "executor-1" });
  await (
    await match.apply(new Transaction().transfer("wallet/ann", "wallet/bob", 1))
  ).committed;
  await cluster.runCommand(
    "admin",
    "quota",
    process.argv.includes("--chain") ? "--chain" : "client",
    "200KiB",
  );

  if (isControl) {
    await match.finish();
  } else if (process.argv.includes("--moved")) {
    const firstNumber = match.number;
    process.kill(cluster.getNode("executor-1").pid, "SIGTERM");
    await waitUntil("the successor opens", 30_000, () => match.number !== firstNumber);
    await match.finish();
  } else {
    process.kill(cluster.getNode("executor-1").pid, "SIGKILL");
  }
  await owner.waitUntilWritable(keys);
  await sleep(isControl ? 1000 : 20_000);

  const violations = [];
  const writes = {
    "a transfer between two existing wallets": new Transaction().transfer(
      "wallet/ann",
      "wallet/bob",
      1,
    ),
    "a put of a shorter value": new Transaction().put("item/1", "short"),
  };
  for (const [description, transaction] of Object.entries(writes)) {
    await owner
      .write(transaction)
      .catch((error) => violations.push(`${description} got ${error.code} (${error.message})`));
  }
  return createVerdict(violations, "writes that do not grow a record continue at the quota");
});
