// After a power loss from which one voter's machine does not return, "Recover from an outage" says to
// replace it. This runs the commands of "Replace a ledger machine under another name" from docs/guides/operations.md.
// Their loop waits for an executor, which needs the ledger, before any voter has learned the new name.
// --control leaves out the power loss. --other-domain does too, and puts the new machine in another domain.
import fs from "node:fs";
import { CHECKOUT, isControl, runCase, sleep } from "../support/case.mjs";
import {
  createDeployment,
  destroyHost,
  printCommand,
  runCommand,
  startHost,
} from "../support/deployment.mjs";

const usesOtherDomain = process.argv.includes("--other-domain");

await runCase(async () => {
  const guide = fs.readFileSync(`${CHECKOUT}/docs/guides/operations.md`, "utf8");
  let [, commands] = /## Replace a ledger machine under another name[^]*?```sh\n([^]*?)```/.exec(
    guide,
  );
  await createDeployment({ executors: { a: "cores = 1" } });
  await destroyHost("ledger-4");
  await startHost("ledger-6");
  if (usesOtherDomain) {
    await runCommand(
      "grep ledger-6 host-names | sed s/net$/org/ >alias && cat alias >>host-names && ln -s ledger-6.example.net hosts/ledger-6.example.org",
    );
    commands = commands.replace("ledger-6.example.net", "ledger-6.example.org");
  }
  if (isControl || usesOtherDomain) await runCommand("leasehold get wallet/ann");
  else
    await runCommand(
      "deployment/manage kill ledger-{1,2,3,5} executor-a && deployment/manage install ledger-{1,2,3,5} executor-a",
    );
  // A timeout of the command itself would also kill the nodes that it started.
  const procedure = await Promise.race([printCommand(commands), sleep(45_000).then(() => ({}))]);
  const read = await printCommand("leasehold status; leasehold get wallet/ann --timeout 10s");
  return {
    hasPassed: procedure.status === 0 && read.status === 0,
    message: `the procedure ${procedure.status === 0 ? "completed" : "did not complete in 45 s"}, and the ledger is ${read.status === 0 ? "up" : "down"}`,
  };
});
