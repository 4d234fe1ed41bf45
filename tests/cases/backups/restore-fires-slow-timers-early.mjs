// On a successor, "a period above 400 ms keeps its phase". A restore moves the height by 10^9 blocks
// but not `next_tick_ms`, so a tick that is hours away runs as soon as the match is resumed.
// --control kills and starts all nodes without a restore.
import { CHECKOUT, isControl, runCase, sleep } from "../support/case.mjs";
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
  // Each tick of this program subtracts 1 from the record.
  const hash = await runCommand(
    `leasehold program deploy ${CHECKOUT}/crates/program/examples/race.wasm ${GAME}`,
  );
  await runCommand(
    `leasehold put --integer match/1 9 ${GAME} && leasehold delegate match/1 --program ${hash} --tick 24h ${GAME}`,
  );
  await runCommand(
    `sleep 1 && leasehold apply 1 --integer --put match/1=10 --wait committed ${GAME} && leasehold backup monday.backup`,
  );
  if (isControl)
    await runCommand(
      `for action in kill install wait; do deployment/manage $action ${ALL_NODES}; done`,
    );
  else await restoreBackup("monday.backup");
  const { number } = JSON.parse(await runCommand(`leasehold resume 1 --json ${GAME}`));
  await sleep(3000);
  await runCommand(`leasehold undelegate ${number} ${GAME}`);
  const tickCount =
    10 - Number((await readJson("leasehold get --integer match/1")).records[0].integer);
  return {
    hasPassed: tickCount === 0,
    message: `a timer of 24 h ran ${tickCount} ticks in the first 3 s of the successor`,
  };
});
