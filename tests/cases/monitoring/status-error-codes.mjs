// docs/reference/command-line.md: a profile of another chain gives `chain_mismatch`, and `--wait-until-safe` fails only "after the timeout".
// `status` gives `unavailable` for the former, and ends after 2 s while no ledger node answers.
// --control runs `get` instead.
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, readJson, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  const command = `leasehold ${isControl ? "get wallet/ann" : "status --wait-until-safe ledger-1"} --timeout 10s`;
  await runCommand(
    `cp -a deployment/profiles/reader other && sed -i 's/^chain_id.*/chain_id = "0000000000000001"/' other/profile.toml`,
  );
  const { error } = await readJson(`${command} --profile other/profile.toml`);
  await runCommand("deployment/manage kill ledger-{1..5}");
  const startTime = Date.now();
  await readJson(command);
  const durationMs = Date.now() - startTime;
  return {
    hasPassed: error.code === "chain_mismatch" && durationMs >= 9000,
    message: `another chain gives ${error.code}, and a timeout of 10 s ended after ${durationMs} ms`,
  };
});
