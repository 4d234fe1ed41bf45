// A handle has `replay`. The leader and the executor fail together, and a `revoke` that only that leader
// received times out in `leasehold_call`. `resolve_transaction` proves that it had no effect, so the handle
// must resume and replay its transaction (docs/reference/rust-sdk.md, Replay). With --control there is no revoke.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "c-withdrawn-revoke-prevents-replay.c");
  const child = spawn(program, [cluster.profilePath, isControl ? "skip" : "revoke"], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const readLine = async () => {
    const { value, done } = await lines.next();
    if (done) throw new Error("the program exited early");
    return value;
  };
  const runStep = () => {
    child.stdin.write("\n");
    return readLine();
  };
  await readLine();
  const { executor } = await client.getDelegation("match/1");
  const voters = cluster.nodes.filter(({ role }) => role === "ledger");
  const statuses = await Promise.all(
    voters.map(async ({ http }) => (await fetch(`${http}/v1/status`)).json()),
  );
  const leader = voters[statuses.findIndex(({ role }) => role === "leader")];
  await runStep();
  cluster.signalNode(executor, "SIGKILL");
  cluster.signalNode(leader.name, "SIGSTOP");
  await runStep();
  cluster.signalNode(leader.name, "SIGKILL");
  const outcome = await runStep();
  const { end, revokeHeight } = await client.getDelegation("match/1");
  return {
    hasPassed: outcome === "committed, read ok" && end === null,
    message: `the transaction is ${outcome}; the delegation is ${end === null ? "active" : "not resumed"}, and its revoke height is ${revokeHeight}`,
  };
});
