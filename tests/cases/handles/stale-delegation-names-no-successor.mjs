// docs/command-line.md: the message of `stale_delegation` names the delegation's successor.
// Trigger: the commands `revoke` and `extend`. --control uses `apply`.
import { isControl, runCase, runCommand } from "../support/dev-cluster.mjs";

await runCase("stale_delegation names the successor", [], async ({ cluster }) => {
  const runOrThrow = async (...commandArguments) => {
    const output = await runCommand(cluster, commandArguments);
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
    const { error } = await runCommand(cluster, command);
    console.log(command[0], error);
    if (error?.code === "stale_delegation" && !/\b2\b/.test(error.message))
      violations.push(`${command[0]} does not name the successor 2: ${error.message}`);
    else if (error?.code !== "stale_delegation")
      throw new Error(`${command[0]}: expected stale_delegation, got ${error?.code}`);
  }
  return violations;
});
