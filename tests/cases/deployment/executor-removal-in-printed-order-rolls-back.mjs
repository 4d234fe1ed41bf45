// P5, docs/guides/operations.md "Remove a read replica": for a removed executor host, `init` prints the withdrawal of `execute`
// before `manage remove`. In that order the executor cannot commit, and its delegations revert.
// --control runs the printed commands in the reverse order.
import fs from "node:fs";
import { isControl, log, runCase } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  readJson,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1", b: "cores = 1", c: "cores = 1" } });
  await runCommand(
    `leasehold delegate match/1 --executor executor-c-1 --interval 60s ${GAME} && leasehold apply 1 --integer --put match/1=7 ${GAME}`,
  );
  fs.writeFileSync(
    "hosts.toml",
    fs.readFileSync("hosts.toml", "utf8").split('[[executor]]\nname = "executor-c"')[0],
  );
  const output = await runCommand("leasehold init");
  log(output);
  const commands = output.match(
    /leasehold principal withdraw [^\n`]*|deployment\/manage remove [^\n`]*/g,
  );
  for (const command of isControl ? commands.sort() : commands) await printCommand(command);
  const { state } = await readJson("leasehold delegation 1"),
    [record] = (await readJson("leasehold get --integer match/1")).records;
  return {
    hasPassed: record.integer === "7",
    message: `delegation 1 is ${state}, and match/1 is ${record.integer}`,
  };
});
