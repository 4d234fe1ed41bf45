// A handle's `revoke` times out in `leasehold_call` while the voters are paused with its transaction unread.
// Its error must have a `transaction_id`, and `resolve_transaction` must agree with the ledger
// (docs/reference/c-sdk.md). With --control the voters run, and the call has time to complete.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { once } from "node:events";
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "c-timed-out-revoke-cannot-be-resolved.c");
  const child = spawn(program, [cluster.profilePath, isControl ? "30000" : "1000"], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const lines = createInterface(child.stdout);
  const readLine = async () =>
    (await once(lines, "line", { signal: AbortSignal.timeout(70_000) }))[0];
  const signalVoters = (signal) =>
    cluster.nodes
      .filter(({ role }) => role === "ledger")
      .forEach(({ name }) => cluster.signalNode(name, signal));
  await readLine();
  if (!isControl) signalVoters("SIGSTOP");
  child.stdin.write("\n");
  const code = await readLine();
  if (isControl) return { hasPassed: code === "ok", message: `the revoke's result is ${code}` };
  signalVoters("SIGCONT");
  child.stdin.write("\n");
  const resolution = await readLine();
  await sleep(3000);
  const { revokeHeight } = await client.getDelegation("match/1");
  return {
    hasPassed: resolution === (revokeHeight === null ? "no effect" : "receipt"),
    message: `${code} was resolved as "${resolution}", and the revoke's height is ${revokeHeight}`,
  };
});
