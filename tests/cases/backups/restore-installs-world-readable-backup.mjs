// `manage install` gives a restored chain's backup mode 644, so every user of a ledger host
// reads the private records of resumable matches. The data directory has mode 700.
// --control installs the nodes again without a restore.
import { isControl, runCase } from "../support/case.mjs";
import {
  ALL_NODES,
  GAME,
  createDeployment,
  printCommand,
  restoreBackup,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  await runCommand(`leasehold delegate match/1/hand --private match/1/ ${GAME}`);
  await runCommand(
    `leasehold apply 1 --put match/1/hand=ace-of-spades --wait committed ${GAME} && leasehold backup monday.backup`,
  );
  if (isControl)
    await runCommand(
      `for action in kill install wait; do deployment/manage $action ${ALL_NODES}; done`,
    );
  else await restoreBackup("monday.backup");
  await printCommand(
    "leasehold get match/1/hand --profile deployment/profiles/reader/profile.toml",
  );
  const { stdout } = await printCommand(
    "ssh root@ledger-1.example.net setpriv --reuid nobody --regid nogroup --clear-groups " +
      "grep -rls ace-of-spades /etc/leasehold /var/lib/leasehold",
  );
  return {
    hasPassed: stdout === "",
    message: `the user nobody reads the private value in ${stdout.trim() || "no file"}`,
  };
});
