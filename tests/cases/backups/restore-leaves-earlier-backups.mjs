// A backup has private records. After two restores, each ledger host must have only the backup that its chain
// starts from. --control restores once.
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, restoreBackup, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  for (const file of isControl ? ["first"] : ["first", "second"]) {
    await runCommand(`leasehold backup ${file}`);
    await restoreBackup(file);
  }
  const listCommand = (directory) => `cd ${directory} && echo backup-*`;
  const expected = await runCommand(listCommand("deployment/nodes/ledger-1"));
  const actual = await runCommand(
    `ssh root@ledger-1.example.net '${listCommand("/etc/leasehold/ledger-1")}'`,
  );
  return { hasPassed: actual === expected, message: `the host has ${actual} for ${expected}` };
});
