// docs/reference/payments.md: a delegate that times out abandons its match once the dead executor's lease has expired.
// Trigger: the ledger pauses for 40 s during that wait. With --control it runs.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const VOTERS = [1, 2, 3, 4, 5].map((number) => `ledger-${number}`);

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 100));
  const owner = await cluster.connect({ timeoutMs: 3000 });
  await owner.read(["wallet/ann"]);
  cluster.signalNode("executor-1", "SIGKILL");
  const fees = [{ source: "wallet/ann", target: "pool", amount: 10 }];
  const result = owner.delegate("match/1", { keys: ["pool"], fees }).catch((error) => error);
  await sleep(3200);
  if (!isControl) {
    VOTERS.forEach((name) => cluster.signalNode(name, "SIGSTOP"));
    await sleep(40_000);
    VOTERS.forEach((name) => cluster.signalNode(name, "SIGCONT"));
  }
  const { code } = await result;
  const balance = (await client.read(["wallet/ann"])).getInteger("wallet/ann");
  owner.close();
  return createVerdict(
    balance === 100n ? [] : [`after ${code}, the wallet has ${balance} of 100`],
    "the timeout of delegate refunds the fee",
  );
});
