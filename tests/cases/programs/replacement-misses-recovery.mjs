// A match is recovered while `program replace` waits for it. The command keeps reading the reverted
// delegation, and reports that the match awaits a resume, although its successor has switched.
// With --control, the executor does not pause.
import { formatJson, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleModule } from "../support/modules.mjs";

const EMPTY_BODY = [0, 0x0b];

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const program = await client.deployProgram(assembleModule([EMPTY_BODY], "old"));
  const replacement = await client.deployProgram(assembleModule([EMPTY_BODY], "new"));
  await client.delegate("match/1", { keys: ["score"], program, recoveryTimeoutMs: 60_000 });

  if (!isControl) cluster.signalNode("executor-1", "SIGSTOP");
  const command = cluster.runJsonCommand("client", "program", "replace", program, replacement);
  if (!isControl) {
    await waitUntil("the revert", 30_000, async () => (await client.getDelegation("match/1")).end);
    cluster.signalNode("executor-1", "SIGCONT");
  }
  const result = await command;
  const { end, terms } = await client.getDelegation("match/1");
  if (end) throw new Error("the command returned before the recovery");
  return {
    hasPassed: result.switched === 1,
    message: `the command printed ${formatJson(result)}, and the match is active with ${formatJson(terms.program)}`,
  };
});
