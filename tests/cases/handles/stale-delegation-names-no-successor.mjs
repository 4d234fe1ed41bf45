// docs/reference/command-line.md: the message of `stale_delegation` names the delegation's successor.
// Trigger: the commands `revoke` and `extend`. --control uses `apply`.
import { createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const runOrThrow = async (...commandArguments) => {
    const output = await cluster.runJsonCommand("client", ...commandArguments);
    if (output.error) throw new Error(`${commandArguments[0]}: ${output.error.message}`);
  };
  // A new ledger numbers its delegations from 1.
  await runOrThrow("delegate", "match", "score");
  await runOrThrow("revoke", 1);
  await runOrThrow("resume", 1);
  const commands = isControl
    ? [["apply", 1, "--put", "score=1"]]
    : ["extend", "revoke"].map((name) => [name, 1]);
  const violations = [];
  for (const command of commands) {
    const { error } = await cluster.runJsonCommand("client", ...command);
    console.log(command[0], error);
    if (error?.code === "stale_delegation" && !/\b2\b/.test(error.message))
      violations.push(`${command[0]} does not name the successor 2: ${error.message}`);
    else if (error?.code !== "stale_delegation")
      throw new Error(`${command[0]}: expected stale_delegation, got ${error?.code}`);
  }
  return createVerdict(violations, "stale_delegation names the successor");
});
