// An executor gets one SIGTERM while it is cut off from the ledger, and its lease expires. When the
// ledger is reachable again, it must register and commit its match before it exits.
// With --control, the SIGTERM follows the recovery.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2, genesis: {} });
  const client = await cluster.connect();
  await client.write(new Transaction().add("pool", 50));
  const game = await client.delegate("match/1", {
    keys: ["pool", "wallet/ann"],
    checkpointIntervalMs: 60_000,
    recoveryTimeoutMs: 30_000,
  });
  const { executor, assignment } = await client.getDelegation("match/1");
  const applied = await game.apply(new Transaction().transfer("pool", "wallet/ann", 50));

  const ports = cluster.voters.map((voter) => voter.clientPort);
  setRules([`meta skgid ${cluster.getNode(executor).groupId} th dport { ${ports} } drop`]);
  await waitUntil("the revert", 30_000, async () => {
    const { end } = await client.getDelegation(assignment.number);
    return end?.continuation.type === "recoverable";
  });
  if ((await client.read(["pool"])).getInteger("pool") !== 50n)
    throw new Error("a checkpoint preceded the cut");

  const exited = isControl ? undefined : cluster.stopNode(executor, "SIGTERM");
  setRules([]);
  const result = await settle(applied.committed, 60_000);
  const [exitCode] = await (exited ?? cluster.stopNode(executor, "SIGTERM"));
  return {
    hasPassed: "value" in result,
    message: `the executor exited with ${exitCode}, and the commit is ${describeResult(result)}`,
  };
});
