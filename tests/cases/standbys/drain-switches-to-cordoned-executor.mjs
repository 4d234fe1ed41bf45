// A cordoned executor gets no new delegations. A rolling restart switches protected matches to it
// if it is their standby and their region has no other executor, although another region has capacity.
// --control cordons the executor before the matches start, so that it is no standby.
import { isControl, runCase, waitUntil } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  readJson,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({
    executors: {
      a: 'cores = 1\nregion = "eu"',
      b: 'cores = 1\nregion = "eu"',
      c: 'cores = 1\nregion = "us"',
    },
  });
  const listExecutors = async () => (await readJson("leasehold status")).executors;
  if (isControl) await runCommand("leasehold cordon executor-b-1");
  await runCommand(
    `for i in $(seq 10); do leasehold delegate match/$i --standby --executor executor-a-1 ${GAME} & done; wait`,
  );
  await waitUntil(
    "all matches are protected",
    30_000,
    async () => isControl || (await listExecutors()).every((it) => it.unprotected_count === 0),
  );
  await runCommand("leasehold cordon executor-b-1 && deployment/manage restart executor-a");
  await printCommand("leasehold status | tail -n 4");
  const count = (await listExecutors()).find(
    ({ name }) => name === "executor-b-1",
  ).delegation_count;
  return { hasPassed: count === 0, message: `the cordoned executor got ${count} delegations` };
});
