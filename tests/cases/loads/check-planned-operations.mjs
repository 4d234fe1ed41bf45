// Runs random planned operations under load for $DURATION_S seconds.
// No transaction may be rolled back or lost, and the balances must keep their total.
import { connect, isControl, log, runCase, sleep } from "../support/case.mjs";
import { ALL_NODES, createDeployment, readJson, runCommand } from "../support/deployment.mjs";
import {
  BALANCE,
  Load,
  WALLET_COUNT,
  listLostTransactions,
  sumBalances,
} from "../support/deployment-load.mjs";

const EXECUTORS = "executor-a executor-b",
  KEY = "deployment/nodes/executor-a/signing.key";
const formatInstall = (nodes) =>
  `deployment/manage install ${nodes} && deployment/manage wait ${nodes}`;
const COMMANDS = [
  `deployment/manage restart ${EXECUTORS}`,
  `deployment/manage restart ${ALL_NODES}`,
  formatInstall(EXECUTORS),
  `deployment/manage stop ${ALL_NODES} && ${formatInstall(ALL_NODES)}`,
  `leasehold key rotate ${KEY} && ${formatInstall("executor-a")} && leasehold key retire ${KEY}`,
  `leasehold cordon executor-b-1 && ${formatInstall(EXECUTORS)} && leasehold uncordon executor-b-1`,
  "leasehold transfer-leadership & deployment/manage restart executor-b && wait",
];

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 2", b: "cores = 2" } });
  const client = await connect("deployment/profiles/game/profile.toml");
  await Load.fundWallets(client);
  const load = new Load(client, "load");
  await load.start(70, 100);
  for (
    const endTime = Date.now() + 1000 * Number(process.env.DURATION_S ?? 120);
    Date.now() < endTime;
    await sleep(Math.random() * 1500)
  ) {
    if (!isControl) await runCommand(COMMANDS[Math.floor(Math.random() * COMMANDS.length)]);
  }
  await sleep(3000);
  load.stop();
  await runCommand(`sleep 2 && deployment/manage stop ${EXECUTORS}`);
  const { records } = await readJson("leasehold list --integer --limit 1000000");
  const total = sumBalances(records),
    lostCount = listLostTransactions(load, records).length,
    rollbackCount = load.counts.rolled_back ?? 0;
  log(JSON.stringify(load.counts));
  return {
    hasPassed: total === BALANCE * BigInt(WALLET_COUNT) && lostCount + rollbackCount === 0,
    message: `the total is ${total}, with ${rollbackCount} rollbacks and ${lostCount} wrong counters`,
  };
});
