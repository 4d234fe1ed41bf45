// A handle's `revoke` times out in `leasehold_call` while the voters are paused with its transaction unread.
// Its error must have a `transaction_id`, and `resolve_transaction` must agree with the ledger
// (docs/c-sdk.md). With --control the voters run, and the call has time to complete.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { compileProgram, isControl, once, runCase, sleep } from "../support/client-cluster.mjs";

await runCase([], async ({ cluster, client }) => {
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
  if (isControl) return [code === "ok", `the revoke's result is ${code}`];
  signalVoters("SIGCONT");
  child.stdin.write("\n");
  const resolution = await readLine();
  await sleep(3000);
  const { revokeHeight } = await client.getDelegation("match/1");
  return [
    resolution === (revokeHeight === null ? "no effect" : "receipt"),
    `${code} was resolved as "${resolution}", and the revoke's height is ${revokeHeight}`,
  ];
});
