// `init` logs the grants of a host list as if they had run. An application that is left out of hosts.toml for
// one `init` and then put back gets a logged grant of its key and prefixes, although no printed command was run.
// That entry overrides the earlier recorded withdrawal, so a restore revives the stolen key.
// --control leaves hosts.toml unchanged.
import fs from "node:fs";
import { isControl, log, runCase } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  restoreBackup,
  runCommand,
  tryCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand("leasehold backup monday.backup");
  await runCommand(
    "leasehold principal withdraw game --key $(leasehold key show deployment/profiles/game/signing.key)",
  );
  const hostList = fs.readFileSync("hosts.toml", "utf8");
  for (const contents of [
    isControl ? hostList : hostList.replace('name = "game"', 'name = "arena"'),
    hostList,
  ]) {
    fs.writeFileSync("hosts.toml", contents);
    await printCommand("leasehold init");
  }
  if ((await tryCommand(`leasehold put wallet/ann taken ${GAME}`)).status === 0)
    throw new Error("the key is not withdrawn");
  log(await restoreBackup("monday.backup"));
  const { status } = await printCommand(`leasehold put wallet/ann taken ${GAME}`);
  return {
    hasPassed: status !== 0,
    message: `the withdrawn key ${status === 0 ? "writes" : "cannot write"} on the restored chain`,
  };
});
