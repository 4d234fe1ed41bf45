// The disks of all voters fill up. Each exits at its next write, restarts after 1 s as under systemd, and replays its
// log. No block commits, so LeaseholdLedgerStalled must fire and stay. --control does not restart the voters.
// Needs Prometheus.
import { randomBytes } from "node:crypto";
import { Transaction, connect, isControl, log, runCase, sleep } from "../support/case.mjs";
import { GAME, createDeployment, runCommand, tryCommand } from "../support/deployment.mjs";
import { listFiringAlerts, querySeries, startPrometheus } from "../support/prometheus.mjs";

const VOTERS = [1, 2, 3, 4, 5].map((number) => `ledger-${number}`);
const runOnHost = (name, command) =>
  runCommand(`ssh root@${name}.example.net 'set -e; ${command}'`);

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1", b: "cores = 1" } });
  await runCommand(`deployment/manage stop ${VOTERS.join(" ")}`);
  for (const name of VOTERS) {
    await runOnHost(
      name,
      `cd /var/lib; cp -a leasehold copy; mount -t tmpfs -o size=100m disk leasehold
      cp -a copy/. leasehold; systemctl restart leasehold-${name}.service`,
    );
  }
  await runCommand(`deployment/manage wait ${VOTERS.join(" ")}`);
  const prometheusStart = startPrometheus();
  // The log takes some time to replay. A node's log has up to 256 MiB.
  const client = await connect("deployment/profiles/game/profile.toml");
  const writeRecords = async () => {
    for (let round = 0; round < 12; round++) {
      const transaction = new Transaction();
      for (let index = 0; index < 1000; index++)
        transaction.add(`match/${randomBytes(3).toString("hex")}`, 1);
      await client.write(transaction);
    }
  };
  await Promise.all([prometheusStart, ...Array.from({ length: 24 }, writeRecords)]);
  for (const name of VOTERS) {
    await runOnHost(name, "cat /dev/zero >/var/lib/leasehold/filler 2>/dev/null || true");
    const unit = `leasehold-${name}.service`;
    if (!isControl)
      await runOnHost(
        name,
        `while tail --pid=$(cat /var/lib/${unit}.pid) -s 0.1 -f /dev/null; do
        sleep 1; systemctl restart ${unit}; done </dev/null >/dev/null 2>&1 &`,
      );
  }
  // A small block can still fit the last page of the log.
  const writeRecord = () =>
    tryCommand(`leasehold put match/last ${"x".repeat(20_000)} --timeout 2s ${GAME}`);
  if ((await writeRecord()).status === 0) throw new Error("a write has succeeded on full disks");
  await sleep(40_000);
  let firingCount = 0;
  const sampleCount = 4;
  // A replay can be the first to show the last block to Prometheus, which delays the alert by 30 s.
  for (let sample = 0; sample < 4 * sampleCount && firingCount < sampleCount; sample++) {
    const alerts = await listFiringAlerts();
    const heights = (await querySeries("leasehold_ledger_height")).map(({ value }) => value[1]);
    log(`heights [${heights}], alerts [${alerts}]`);
    firingCount = alerts.includes("LeaseholdLedgerStalled") ? firingCount + 1 : 0;
    await sleep(5000);
  }
  if ((await writeRecord()).status === 0) throw new Error("the outage has ended");
  return {
    hasPassed: firingCount === sampleCount,
    message: `LeaseholdLedgerStalled fires in the last ${firingCount} samples, and ${sampleCount} are expected`,
  };
});
