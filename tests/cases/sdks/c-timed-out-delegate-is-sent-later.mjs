// After a timeout of `leasehold_call`, nothing more is sent for its ledger transaction (docs/reference/c-sdk.md). A
// `delegate` with a fee times out while no voter runs, so nothing was sent. The voters return 3 s later,
// and the wallet must keep its balance. With --control the call is a `write`.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { once } from "node:events";
import { compileProgram } from "../support/c-program.mjs";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "c-timed-out-delegate-is-sent-later.c");
  await client.write(new Transaction().add("wallet", 100));
  const voters = cluster.nodes.filter((node) => node.role === "ledger");
  for (const { name } of voters) cluster.signalNode(name, "SIGKILL");
  await sleep(1000);
  const child = spawn(program, [cluster.profilePath, isControl ? "write" : "delegate"], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const [error] = await once(createInterface(child.stdout), "line", {
    signal: AbortSignal.timeout(20_000),
  });
  if (!/^(outcome_unknown|unavailable) /.test(error)) throw new Error(`the error is ${error}`);
  await sleep(3000);
  for (const { name } of voters) cluster.startNode(name);
  await client.getHeight();
  await sleep(6000);
  const records = await client.read(["wallet", "pool"]);
  child.stdin.end();
  const balance = records.getInteger("wallet");
  return {
    hasPassed: balance === 100n,
    message: `after the error ${error}, the wallet has ${balance} of 100, and the pool is ${records.getDelegation("pool") ? "locked" : "free"}`,
  };
});
