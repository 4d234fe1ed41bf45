// "repeat [the withdrawal] with the deployment's own profile before the restore, which records it".
// The repetition gets `not_found` while the ledger runs, which deletes its record, so the restore revives the key.
// --control makes the first withdrawal with the deployment's own profile.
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
  if (!isControl)
    await printCommand(
      `leasehold principal withdraw market --key ${key} --profile copied-admin/profile.toml`,
    );
  await printCommand(`leasehold principal withdraw market --key ${key}`);
  await printCommand("cat deployment/principal-log.toml");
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
