// docs/reference/delegations.md limits a ledger transaction to 1 MiB, so a write of 700 KiB must succeed.
// With --control it has 500 KiB.
import { Transaction, describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const client = await (await Cluster.start({ executorCount: 1 })).connect();
  const transaction = new Transaction();
  for (let index = 0; index < (isControl ? 50 : 70); index++)
    transaction.put(`item/${index}`, new Uint8Array(10 * 1024));
  const result = await settle(client.write(transaction), 20_000);
  return { hasPassed: "value" in result, message: describeResult(result) };
});
