// `leasehold_call("write", 30000)` times out during a ledger outage, and the write takes effect later. Its
// `outcome_unknown` must have the `transaction_id` for `resolve_transaction`.
// With --control the call's timeout is 35000 ms, above the client's.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "c-write-timeout-cannot-be-resolved.c");
  const child = spawn(program, [cluster.profilePath, isControl ? "35000" : "30000"], {
    timeout: 90_000,
  });
  const readOutput = async () =>
    String((await once(child.stdout, "data", { signal: AbortSignal.timeout(60_000) }))[0]);
  const signalVoters = (signal) =>
    cluster.nodes
      .filter(({ role }) => role === "ledger")
      .forEach(({ name }) => cluster.signalNode(name, signal));
  await readOutput();
  signalVoters("SIGSTOP");
  child.stdin.end("\n");
  const [code, transactionId] = (await readOutput()).trim().split(" ");
  signalVoters("SIGCONT");
  await sleep(3000);
  const hasEffect = (await client.read(["wallet"])).getInteger("wallet") === 2n;
  return {
    hasPassed: code !== "outcome_unknown" || Boolean(transactionId),
    message: `${code} with transaction_id ${transactionId ?? "absent"}; the write took effect: ${hasEffect}`,
  };
});
