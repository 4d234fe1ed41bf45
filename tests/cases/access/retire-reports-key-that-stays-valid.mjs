// `key retire` prints "withdrew key" and deletes the old key's file, also if it withdrew and recorded nothing.
// Default: the key files market.eu and market.us share market.previous.key. The second `rotate` advises to retire
// market.us, which reports the old key of market.eu as withdrawn. That key still writes.
// --restore: the old key was first withdrawn through a copied profile. `retire` with the deployment's own profile
// records nothing, so a restore revives the key. --control names the files market-eu.key and market-us.key.
import { isControl, runCase } from "../support/case.mjs";
import {
  createDeployment,
  printCommand,
  restoreBackup,
  runCommand,
} from "../support/deployment.mjs";

const restores = process.argv.includes("--restore");

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  const [first, second] =
    isControl || restores ? ["market-eu.key", "market-us.key"] : ["market.eu", "market.us"];
  for (const [index, file] of [first, second].entries()) {
    await runCommand(
      `leasehold principal grant market-${index} write:item/ --key $(leasehold key generate new.key) && mv new.key ${file}`,
    );
  }
  const oldKey = await runCommand(`cp -p ${first} old.key && leasehold key show ${first}`);
  await runCommand("leasehold backup monday.backup");
  await printCommand(`leasehold key rotate ${first}; leasehold key rotate ${second}`);
  if (restores && !isControl)
    await runCommand(
      `cp -a deployment/profiles/admin copy && leasehold principal withdraw market-0 --key ${oldKey} --profile copy/profile.toml`,
    );
  const { stdout } = await printCommand(
    `leasehold key retire ${second}; leasehold key retire ${first}`,
  );
  if (restores) await restoreBackup("monday.backup");
  await runCommand("cp -a deployment/profiles/game market && cp old.key market/signing.key");
  const { status } = await printCommand(
    "leasehold put item/sword taken --profile market/profile.toml",
  );
  const isReported = stdout.includes(`withdrew key ${oldKey}`);
  return {
    hasPassed: !isReported || status !== 0,
    message: `the old key was ${isReported ? "" : "not "}reported as withdrawn, and ${status === 0 ? "writes" : "cannot write"}`,
  };
});
