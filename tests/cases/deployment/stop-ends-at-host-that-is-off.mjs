// `manage stop` must stop the nodes after a host that is off, and report the failure. It must not stop the
// ledger while an executor that it could not reach over SSH still runs, because that one needs it to hand back.
// --control leaves every host reachable.
import { isControl, runCase } from "../support/case.mjs";
import {
  ALL_NODES,
  createDeployment,
  destroyHost,
  printCommand,
  runCommand,
  tryCommand,
} from "../support/deployment.mjs";

const countProcesses = async (subcommand) =>
  Number((await tryCommand(`pgrep -cf '^/usr/local/bin/leasehold ${subcommand} '`)).stdout);

await runCase(async () => {
  await createDeployment();
  const violations = [];
  if (!isControl) {
    // The simulated ssh finds a host by this file.
    const pidFile = "hosts/game-a.example.net/pid";
    await runCommand(`mv ${pidFile} hidden-pid`);
    const { status } = await printCommand(`deployment/manage stop ${ALL_NODES}`);
    if (status === 0 || (await countProcesses("ledger")) !== 5)
      violations.push("it stopped a voter, or succeeded, while an executor ran");
    await runCommand(`mv hidden-pid ${pidFile}`);
    await destroyHost("game-a");
    await destroyHost("ledger-2");
  }
  const { status } = await printCommand(`deployment/manage stop ${ALL_NODES}`);
  if ((status === 0) !== isControl) violations.push(`it exited with ${status}`);
  const runningCount = await countProcesses("(ledger|executor)");
  if (runningCount > 0) violations.push(`${runningCount} processes still run`);
  return { hasPassed: violations.length === 0, message: violations.join("; ") || "all stopped" };
});
