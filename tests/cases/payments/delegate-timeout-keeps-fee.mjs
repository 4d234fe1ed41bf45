// If the timeout of delegate passes before the dead executor's lease has expired, the match is not
// abandoned, and the fee stays in the pool. With --control, the timeout is the default of 30 s.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 100));
  const owner = await cluster.connect(isControl ? {} : { timeoutMs: 3000 });
  cluster.signalNode("executor-1", "SIGKILL");
  const fees = [{ source: "wallet/ann", target: "pool", amount: 10 }];
  const error = await owner.delegate("match/1", { keys: ["pool"], fees }).catch((it) => it);
  await sleep(20_000);
  const { end } = await client.getDelegation("match/1");
  const balance = (await client.read(["wallet/ann"])).getInteger("wallet/ann");
  owner.close();
  return createVerdict(
    balance === 100n
      ? []
      : [
          `20 s after ${error.code}, the match is ${end?.continuation.type}, and the wallet has ${balance} of 100`,
        ],
    "the timeout of delegate refunds the fee",
  );
});
