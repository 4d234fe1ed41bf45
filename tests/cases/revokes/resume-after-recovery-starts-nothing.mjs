// An executor pauses after its automatic revoke, so the match reverts and is resumable. The recovery
// then precedes the owner's `resume`, and ends as `revoked`. That `resume` succeeds with the ended
// delegation, and starts nothing. With --control, the `resume` precedes the recovery.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const network = await createNetwork(cluster.profilePath);
  const writer = await cluster.connect({ createSocket: network.createSocket });
  const game = await writer.delegate("match/1", { keys: ["item"], recoveryTimeoutMs: 60_000 });
  await game.apply(new Transaction().add("item", 1));
  const { executor, assignment } = await client.getDelegation("match/1");
  const { number } = assignment;

  network.executor.setPartitioned(true);
  const hasSentRevoke = () => cluster.searchLogs(/no writer reaches/).length > 0;
  await waitUntil("the automatic revoke", 30_000, hasSentRevoke, { intervalMs: 5 });
  // The executor sends the revoke just after it logs, and its final checkpoint a block later.
  await sleep(50);
  cluster.signalNode(executor, "SIGSTOP");
  const getContinuation = async () => (await client.getDelegation(number)).end?.continuation.type;
  await waitUntil("the end", 30_000, getContinuation);
  const { end, revokeHeight } = await client.getDelegation(number);
  if (!end.isReverted || revokeHeight === null)
    reportMissedTrigger("the pause was not between the revoke and the final checkpoint");
  if (!isControl) {
    cluster.signalNode(executor, "SIGCONT");
    await waitUntil("the recovery", 30_000, async () => (await getContinuation()) === "recovered");
  }

  const { exitCode, output } = await cluster.tryCommand("client", "resume", number);
  console.log(output);
  const latest = await client.getDelegation("match/1");
  return {
    hasPassed: exitCode !== 0 || latest.end === null,
    message: `resume exited with ${exitCode}, and delegation ${latest.assignment.number} is ${latest.end?.continuation.type ?? "active"}`,
  };
});
