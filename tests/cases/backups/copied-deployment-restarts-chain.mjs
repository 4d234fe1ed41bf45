// The guide says to keep a copy of deployment/, and to renew it only after a restore. A copy from
// before the first `manage wait` lacks started/CHAIN_ID, and neither `init` nor `manage install` notices that.
// Three voters that are installed from it count as intact, so the chain silently continues without a committed write.
// --all replaces all five voters, which begins the chain again under its ID. --control copies after `manage wait`.
import { BINARY, isControl, log, runCase, sleep } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  destroyHost,
  printCommand,
  runCommand,
  startHost,
} from "../support/deployment.mjs";
import fs from "node:fs";

await runCase(async () => {
  // `createDeployment` runs `init` again, which keeps the chain.
  const voters = [1, 2, 3, 4, 5].map((number) => `ledger-${number}.example.net`);
  fs.writeFileSync(
    "hosts.toml",
    `version = 1\nvoters = ${JSON.stringify(voters)}\n[[application]]\nname = "game"\nprefixes = ["match/", "wallet/"]\n` +
      '[[executor]]\nname = "executor-a"\nhost = "game-a.example.net"\ncores = 1\n',
  );
  await runCommand(`${BINARY} init && cp -a deployment saved`);
  await createDeployment({ executors: { a: "cores = 1" } });
  if (isControl) await runCommand("rm -r saved && cp -a deployment saved");
  await runCommand(`leasehold put wallet/ann first ${GAME}`);
  await sleep(1000);
  await runCommand("deployment/manage kill ledger-4 ledger-5");
  log(await runCommand(`leasehold put wallet/ann second ${GAME}`));

  const replaced = (process.argv.includes("--all") ? [1, 2, 3, 4, 5] : [1, 2, 3]).map(
    (number) => `ledger-${number}`,
  );
  for (const name of replaced) await destroyHost(name);
  for (const name of replaced) await startHost(name);
  await runCommand(
    "rm -r deployment && cp -a saved deployment && leasehold init && deployment/manage install ledger-{1..5}",
  );
  const { stdout } = await printCommand("leasehold get wallet/ann --timeout 20s --json");
  const { error, records, height } = JSON.parse(stdout);
  if (error) return { hasPassed: true, message: `the ledger stays down: ${error.message}` };
  const value =
    records[0].value === null ? "absent" : Buffer.from(records[0].value, "base64").toString();
  return {
    hasPassed: value === "second",
    message: `wallet/ann was committed as second, and the same chain has it as ${value} at height ${height}`,
  };
});
