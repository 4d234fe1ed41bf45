// The generated scrape configuration gives each target the label `kind`, so Prometheus renames the
// metrics' own `kind` to `exported_kind`, and no rule that uses it matches. LeaseholdTicksMissed has the same cause.
// --control renames the targets' label. Needs Prometheus.
import { CHECKOUT, isControl, log, runCase } from "../support/case.mjs";
import { GAME, createDeployment, printCommand, runCommand } from "../support/deployment.mjs";
import {
  listFiringAlerts,
  listSilentAlerts,
  querySeries,
  startPrometheus,
} from "../support/prometheus.mjs";

await runCase(async () => {
  await createDeployment();
  if (isControl)
    await runCommand("sed -i 's/, kind:/, node_kind:/' deployment/monitoring/prometheus.yml");
  await startPrometheus();
  // Each tick of this program panics on an empty record.
  const hash = await runCommand(
    `leasehold program deploy ${CHECKOUT}/crates/program/examples/race.wasm ${GAME}`,
  );
  await runCommand(
    `leasehold put match/1 '' ${GAME} && leasehold delegate match/1 --program ${hash} --tick 100ms ${GAME}`,
  );
  await runCommand("leasehold quota --chain 1KiB");
  const silent = await listSilentAlerts(
    ["LeaseholdProgramFailed", "LeaseholdProgramTrapping", "LeaseholdStateNearlyFull"],
    40_000,
  );
  await printCommand("leasehold delegation 1 | grep state; leasehold status | grep warning");
  log(
    "firing:",
    await listFiringAlerts(),
    JSON.stringify(await querySeries("leasehold:recent_program_faults")),
  );
  return {
    hasPassed: silent.length === 0,
    message: `the alerts that did not fire: ${silent.join(", ") || "none"}`,
  };
});
