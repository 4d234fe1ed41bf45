// configuration.md: "After a later edit, `init` prints the `leasehold principal` commands that apply it to the chain."
//
// 1. The application "game" is removed from hosts.toml, with the commands that `init` prints.
// 2. Its directory in `profiles` is deleted. Its former operator still has a copy. With --keep-profile it stays.
// 3. A new application is added under the same name with another prefix, with the commands that `init` prints.
//    With --control it has another name.
// 4. The removed application's copy must not be able to write the new application's records.
import fs from "node:fs";
import { hasFlag, isControl, log, runCase } from "../support/case.mjs";
import { createDeployment, runCommand, tryCommand } from "../support/deployment.mjs";

async function applyHostList(text) {
  fs.writeFileSync("hosts.toml", text);
  const output = await runCommand("leasehold init");
  log(output);
  for (const [command] of output.matchAll(/leasehold principal .*/g)) await runCommand(command);
}

await runCase({ timeoutMs: 200_000 }, async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  fs.cpSync("deployment/profiles/game", "removed-profile", { recursive: true });
  const hosts = fs.readFileSync("hosts.toml", "utf8").replace(/\[\[application\]\]\n.*\n.*\n/, "");
  await applyHostList(hosts);
  if (!hasFlag("keep-profile")) fs.rmSync("deployment/profiles/game", { recursive: true });
  const name = isControl ? "bank" : "game";
  await applyHostList(`${hosts}[[application]]\nname = "${name}"\nprefixes = ["bank/"]\n`);
  const write = (profile) => tryCommand(`leasehold put bank/a 1 --profile ${profile}/profile.toml`);
  const ownResult = await write(`deployment/profiles/${name}`);
  if (ownResult.status !== 0) throw new Error(`the new application's write: ${ownResult.output}`);
  const { status, output } = await write("removed-profile");
  return { hasPassed: status !== 0, message: `the removed application's write: ${output}` };
});
