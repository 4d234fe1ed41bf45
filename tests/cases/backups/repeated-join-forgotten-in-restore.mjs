// A paid join is remembered until 10 minutes after its name's end. A restore keeps the entry's
// remaining time, but the repetition compares the new height with the old `End::height`.
// --control kills and starts all nodes without a restore.
import { isControl, runCase, sleep } from "../support/case.mjs";
import {
  ALL_NODES,
  GAME,
  createDeployment,
  restoreBackup,
  runCommand,
} from "../support/deployment.mjs";
import { createJoinRequest } from "../support/join-request.mjs";

await runCase(async () => {
  await createDeployment();
  async function joinMatch() {
    const { url, body } = await createJoinRequest("deployment/profiles/game/profile.toml");
    return JSON.parse(
      await runCommand(
        `curl -s --cacert deployment/profiles/game/ca.pem -H content-type:application/json -d '${body}' ${url}`,
      ),
    );
  }
  await runCommand(
    `leasehold put --integer wallet/ann 100 ${GAME} && leasehold delegate match/pool ${GAME}`,
  );
  if ((await joinMatch()).error) throw new Error("the first join failed");
  await sleep(2000);
  await runCommand(`leasehold undelegate 1 ${GAME} && leasehold backup monday.backup`);
  if (isControl)
    await runCommand(
      `for action in kill install wait; do deployment/manage $action ${ALL_NODES}; done`,
    );
  else await restoreBackup("monday.backup");
  const { error } = await joinMatch();
  return {
    hasPassed: error?.code === "already_added",
    message: `the repetition got ${error?.code}: ${error?.message}`,
  };
});
