// A restore postpones a resumable delegation's deadline, but not the `End::height` from which reads derive it.
// So `held_until_height` is about 10^9 blocks in the past.
// --control kills and starts all nodes without a restore.
import { isControl, runCase } from "../support/case.mjs";
import {
  ALL_NODES,
  GAME,
  createDeployment,
  readJson,
  restoreBackup,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  await runCommand(
    `leasehold put --integer wallet/bob 100 ${GAME} && leasehold delegate match/1 ${GAME} && leasehold revoke 1 ${GAME}`,
  );
  await runCommand(
    `leasehold put --credit wallet/bob match/1 5 ${GAME} && leasehold backup monday.backup`,
  );
  if (isControl)
    await runCommand(
      `for action in kill install wait; do deployment/manage $action ${ALL_NODES}; done`,
    );
  else await restoreBackup("monday.backup");
  const {
    height,
    records: [record],
  } = await readJson("leasehold get match/1");
  return {
    hasPassed: record.held_until_height > height,
    message: `held_until_height is ${record.held_until_height} at height ${height}`,
  };
});
