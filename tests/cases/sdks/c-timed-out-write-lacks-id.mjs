// "A call whose error has no ID can be repeated without a second effect" (C-4).
// Threads of one C client call `write` with timeouts of about a block, and repeat a call whose `outcome_unknown` has no
// `transaction_id`. A receipt that arrives while `leasehold_call` handles its timeout must not cause a second payment.
// With --control the timeouts are 10 s longer. --threads sets the number of threads.
import { compileProgram } from "../support/c-program.mjs";
import { createVerdict, getOption, isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "c-timed-out-write-lacks-id.c");
  const [seconds, minTimeoutMs] = isControl ? [20, 10_100] : [90, 100];
  const parameters = [cluster.profilePath, seconds, getOption("threads", 200), minTimeoutMs];
  const { stdout } = await runProgram(program, parameters.map(String));
  console.log(stdout.trim());
  const keys = stdout.match(/^payment\/\d+/gm) ?? [];
  const records = await client.read(["first", ...keys]);
  const violations = keys
    .filter((key) => records.getInteger(key) > 1n)
    .map((key) => `${key} was paid ${records.getInteger(key)} times`);
  return createVerdict(violations, "no payment took effect twice");
});
