// LIM-4 and P7: `abandon()` takes a match back from a dead executor, and refunds its fee.
// 1. A match with a recovery timeout of 120 s takes a fee of 10.
// 2. Its executor is killed, and the owner calls `abandon()` at once.
// 3. The call must succeed, and the wallet must have its fee again.
// --control leaves the recovery timeout at 0.
import {
  Transaction,
  describeResult,
  getTime,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet", 100));
  const game = await client.delegate("match", {
    keys: ["pool"],
    fees: [{ source: "wallet", target: "pool", amount: 10 }],
    recoveryTimeoutMs: isControl ? 0 : 120_000,
  });
  await cluster.stopNode("executor-1");
  const startTime = getTime();
  const result = await settle(game.abandon(), 45_000);
  const seconds = (getTime() - startTime).toFixed(1);
  await sleep(2000);
  const balance = (await client.read(["wallet"])).getInteger("wallet");
  const { end } = await client.getDelegation("match");
  return {
    hasPassed: "value" in result && balance === 100n,
    message: `after ${seconds} s, the result of abandon() is ${describeResult(result)}; the match is ${end?.continuation.type}, and the wallet has ${balance} of 100`,
  };
});
