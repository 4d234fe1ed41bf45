// An executor is safe to restart only if the others have capacity. `status` counts the capacity of
// a dead executor until its lease expires, although the ledger places nothing on one that is late with its renewal.
// --control waits until that lease has expired.
import { isControl, runCase, sleep } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  readJson,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  await runCommand(`leasehold delegate match/1 --reassign --executor executor-a-1 ${GAME}`);
  await runCommand("ssh root@game-b.example.net ip link set eth0 down");
  await sleep(isControl ? 9000 : 3500);
  await Promise.race([printCommand("deployment/manage restart executor-a"), sleep(10_000)]);
  await printCommand(`leasehold delegations ${GAME}`);
  const {
    delegations: [{ state, resumable }],
  } = await readJson(`leasehold delegations ${GAME}`);
  return {
    hasPassed: state === "active",
    message: `the match is ${state}${resumable ? ", without a successor" : ""}`,
  };
});
