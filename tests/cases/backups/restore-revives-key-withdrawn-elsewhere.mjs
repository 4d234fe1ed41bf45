// A restore must not revive a key that was withdrawn after the backup with a copy of the administrator's profile.
// --control withdraws with the deployment's own profile.
import { isControl, log, runCase } from "../support/case.mjs";
import {
  createDeployment,
  printCommand,
  restoreBackup,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  const key = await runCommand("leasehold key generate market.key");
  await runCommand(`leasehold principal grant market write:item/ --key ${key}`);
  await runCommand(
    "leasehold backup monday.backup && cp -a deployment/profiles/admin copied-admin",
  );
  await runCommand(
    `leasehold principal withdraw market --key ${key} ${isControl ? "" : "--profile copied-admin/profile.toml"}`,
  );
  log(await restoreBackup("monday.backup"));
  await runCommand("cp -a deployment/profiles/game market && cp market.key market/signing.key");
  const { status } = await printCommand(
    "leasehold put item/sword taken --profile market/profile.toml",
  );
  return {
    hasPassed: status !== 0,
    message: `the withdrawn key ${status === 0 ? "writes" : "cannot write"} on the restored chain`,
  };
});
