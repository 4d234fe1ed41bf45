// The disk of `deployment/` is full. `principal grant` must either have no effect, or say that it took effect.
// So must `key rotate`. A withdrawal during an outage must say that it is not recorded.
// --control leaves space on the disk.
import { isControl, runCase } from "../support/case.mjs";
import {
  ALL_NODES,
  createDeployment,
  printCommand,
  runCommand,
  tryCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  const key = await runCommand("leasehold key generate contractor.key");
  await runCommand(
    "mv deployment copy; mkdir deployment; mount -t tmpfs -o size=4m disk deployment; cp -a copy/. deployment",
  );
  if (!isControl) await tryCommand("cat /dev/zero >deployment/filler");
  const { status, output } = await printCommand(
    `leasehold principal grant contractor administer --key ${key}`,
  );
  const isGranted = (await runCommand("leasehold principal list")).includes(key);
  const hasReportedEffect = (result) =>
    result.status === 0 || result.output.includes("took effect");
  if (isGranted !== hasReportedEffect({ status, output })) {
    const message = `the command exits with ${status}, and the key is ${isGranted ? "an" : "no"} administrator's`;
    return { hasPassed: false, message };
  }

  const principals = await runCommand("leasehold principal list");
  const rotation = await printCommand("leasehold key rotate contractor.key");
  if (
    (principals !== (await runCommand("leasehold principal list"))) !==
    hasReportedEffect(rotation)
  )
    return { hasPassed: false, message: `key rotate prints: ${rotation.output}` };

  await tryCommand(`deployment/manage kill ${ALL_NODES}`);
  const withdrawal = await printCommand(`leasehold principal withdraw contractor --key ${key}`);
  const isRecorded = (await tryCommand("grep withdraw deployment/principal-log.toml")).status === 0;
  return {
    hasPassed: isRecorded !== withdrawal.output.includes("would not repeat"),
    message: `the withdrawal is ${isRecorded ? "recorded" : "not recorded"}, and prints: ${withdrawal.output}`,
  };
});
