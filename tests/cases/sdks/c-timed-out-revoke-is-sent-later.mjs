// After a timeout of `leasehold_call`, nothing more is sent for its ledger transaction (docs/reference/c-sdk.md). A
// handle's `revoke` times out while no voter runs, so nothing was sent. The voters return 3 s later, and
// the delegation must be unchanged. With --control the call is an `extend`.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { once } from "node:events";
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "c-timed-out-revoke-is-sent-later.c");
  const child = spawn(program, [cluster.profilePath, isControl ? "extend" : "revoke"], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const lines = createInterface(child.stdout);
  const readLine = async () =>
    (await once(lines, "line", { signal: AbortSignal.timeout(30_000) }))[0];
  await readLine();
  const before = await client.getDelegation("match/1");
  const voters = cluster.nodes.filter((node) => node.role === "ledger");
  for (const { name } of voters) cluster.signalNode(name, "SIGKILL");
  await sleep(1000);
  child.stdin.write("\n");
  const code = await readLine();
  if (!/^(outcome_unknown|unavailable)$/.test(code)) throw new Error(`the error is ${code}`);
  await sleep(3000);
  for (const { name } of voters) cluster.startNode(name);
  await client.getHeight();
  await sleep(10_000);
  const after = await client.getDelegation("match/1");
  child.stdin.end();
  return {
    hasPassed:
      after.end === null &&
      after.revokeHeight === null &&
      after.terms.endHeight === before.terms.endHeight,
    message: `after the error ${code}, the delegation is ${after.end === null ? "active" : "ended"}, and its end height went from ${before.terms.endHeight} to ${after.terms.endHeight}`,
  };
});
