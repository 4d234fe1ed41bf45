// With all voters down, neither LeaseholdLedgerStalled nor LeaseholdVoterMissing fires, because their series are absent.
// --control kills two voters and expects LeaseholdVoterMissing, and then a third and expects LeaseholdLedgerStalled. Needs Prometheus.
import { isControl, log, runCase } from "../support/case.mjs";
import { createDeployment, runCommand } from "../support/deployment.mjs";
import { listFiringAlerts, listSilentAlerts, startPrometheus } from "../support/prometheus.mjs";

await runCase(async () => {
  await createDeployment();
  await startPrometheus();
  await runCommand(`deployment/manage kill ledger-{1..${isControl ? 2 : 5}}`);
  const silent = await listSilentAlerts(["LeaseholdVoterMissing"], 90_000);
  if (isControl) await runCommand("deployment/manage kill ledger-3");
  silent.push(...(await listSilentAlerts(["LeaseholdLedgerStalled"], isControl ? 50_000 : 1000)));
  log("firing:", await listFiringAlerts());
  return {
    hasPassed: silent.length === 0,
    message: `the alerts that did not fire: ${silent.join(", ") || "none"}`,
  };
});
