// A key is withdrawn through a copied profile after the backup. `manage kill` runs while the disk of `deployment/` is
// full, and the operator frees space when `restore` fails. Either `manage kill` reports that it could not copy the
// last principals, or the key stays withdrawn. --control leaves space on the disk.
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
  await runCommand(
    "mv deployment copy; mkdir deployment; mount -t tmpfs -o size=4m disk deployment; cp -a copy/. deployment",
  );
  const key = await runCommand("leasehold key generate market.key");
  await runCommand(`set -e; leasehold principal grant market write:item/ --key ${key}
    leasehold backup monday.backup; cp -a deployment/profiles/admin laptop
    leasehold principal withdraw market --key ${key} --profile laptop/profile.toml; sleep 2`);
  if (!isControl) await tryCommand("cat /dev/zero >deployment/filler");
  const kill = await printCommand(`deployment/manage kill ${ALL_NODES}`);
  if (!isControl) await printCommand("leasehold restore monday.backup; rm deployment/filler");
  await printCommand("leasehold restore monday.backup");
  await runCommand(`deployment/manage install ${ALL_NODES} && deployment/manage wait ${ALL_NODES}`);
  const isRevived = (await runCommand("leasehold principal list")).includes(key);
  return {
    hasPassed: !isRevived || kill.status !== 0 || kill.stderr !== "",
    message: `manage kill exits with ${kill.status}, and the key is ${isRevived ? "valid again" : "withdrawn"}`,
  };
});
