// Two delegations revert before a voter's last snapshot, and one after it. Prometheus starts afterwards. The voter
// restarts and replays its log, and nothing reverts, so LeaseholdDelegationsReverted must not fire.
// `snapshot_interval_bytes` is 200,000 instead of 256 MiB. --control does not restart the voter. Needs Prometheus.
import { randomBytes } from "node:crypto";
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { GAME, createDeployment, runCommand, tryCommand } from "../support/deployment.mjs";
import { listFiringAlerts, querySeries, startPrometheus } from "../support/prometheus.mjs";

const VOTER = "ledger-5";
const runOnVoter = (command) => runCommand(`ssh root@${VOTER}.example.net '${command}'`);

async function revertDelegations(keys) {
  for (const key of keys) await runCommand(`leasehold delegate ${key} ${GAME}`);
  // `manage kill` sends SIGTERM first, which can hand the delegations back without a revert.
  for (const action of ["kill --signal=KILL", "restart"])
    await runCommand(
      `ssh root@game-a.example.net systemctl ${action} leasehold-executor-a.service`,
    );
  for (const key of keys) {
    const isWritable = async () =>
      (await tryCommand(`leasehold put ${key} x ${GAME}`)).status === 0;
    await waitUntil(`${key} is writable`, 30_000, isWritable);
  }
  await runCommand("deployment/manage wait executor-a");
}

const listRevertCounts = async () =>
  (await querySeries('leasehold_ledger_reverts_total{reason="lease_expired"}'))
    .map(({ metric, value }) => `${metric.node}: ${value[1]}`)
    .sort()
    .join(", ");

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1", b: "cores = 1" } });
  await runCommand(
    `sed -i '2a snapshot_interval_bytes = 200000' deployment/nodes/${VOTER}/node.toml
    deployment/manage restart ${VOTER} && deployment/manage stop executor-b`,
  );
  await revertDelegations(["match/1", "match/2"]);
  await waitUntil(
    "the voter has a snapshot",
    30_000,
    async () => {
      await runCommand(`leasehold put match/filler ${randomBytes(30_000).toString("hex")} ${GAME}`);
      return (await runOnVoter("find /var/lib/leasehold -name snapshot")) !== "";
    },
    { intervalMs: 200 },
  );
  await revertDelegations(["match/3"]);
  await runCommand("deployment/manage install executor-b && deployment/manage wait executor-b");

  await startPrometheus();
  const initialCounts = await listRevertCounts();
  if (!initialCounts.includes(`${VOTER}: 3`))
    throw new Error(`expected 3 reverts before the restart, but the counters are ${initialCounts}`);
  if (!isControl) await runCommand(`deployment/manage restart ${VOTER}`);
  // Two scrapes and an evaluation of the rules.
  await sleep(16_000);
  const counts = await listRevertCounts();
  const isFiring = (await listFiringAlerts()).includes("LeaseholdDelegationsReverted");
  return {
    hasPassed: !isFiring,
    message: `LeaseholdDelegationsReverted ${isFiring ? "fires" : "does not fire"}, and the counters are ${counts}`,
  };
});
