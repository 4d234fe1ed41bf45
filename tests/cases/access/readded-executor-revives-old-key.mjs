// operations.md, "Remove a read replica" and "Add an executor host" ("The new host gets its own key").
//
// 1. executor-b is removed, with the command that `init` prints. Its machine is decommissioned.
// 2. A new machine is added under the same name, with the command that `init` prints. With --control it has another name.
// 3. The removed machine's key must not have the permission `execute`.
import fs from "node:fs";
import { isControl, log, runCase } from "../support/case.mjs";
import { createDeployment, runCommand } from "../support/deployment.mjs";

const LIST_PRINCIPALS =
  "curl -s --cacert deployment/monitoring/ca.pem https://ledger-1.example.net:7100/v1/principals";

async function runPrintedCommands(output) {
  log(output);
  for (const [, command] of output.matchAll(/run `(.*)`/g)) await runCommand(command);
  for (const [command] of output.matchAll(/leasehold principal .*/g)) await runCommand(command);
}

await runCase({ timeoutMs: 200_000 }, async () => {
  await createDeployment();
  const oldKey = await runCommand("leasehold key show deployment/nodes/executor-b/signing.key");
  const hosts = fs.readFileSync("hosts.toml", "utf8");
  fs.writeFileSync("hosts.toml", hosts.slice(0, hosts.lastIndexOf("[[executor]]")));
  await runPrintedCommands(await runCommand("leasehold init"));
  const name = isControl ? "executor-c" : "executor-b";
  fs.writeFileSync("hosts.toml", hosts.replace("executor-b", name).replace("game-b", "game-c"));
  await runPrintedCommands(await runCommand("leasehold init"));
  const { principals } = JSON.parse(await runCommand(LIST_PRINCIPALS));
  const mayExecute = principals.some((it) => it.keys.includes(oldKey) && it.may_execute);
  return {
    hasPassed: !mayExecute,
    message: `may_execute of the removed machine's key: ${mayExecute}`,
  };
});
