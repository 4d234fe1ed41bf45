// `principals.toml` cannot be generated again, so `init` must sync it before it replaces the earlier one.
// --control checks `principal-log.toml` instead.
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, runInit } from "../support/init.mjs";

await runCase({ ignoresRejections: true }, async () => {
  createDeployment();
  fs.writeFileSync("hosts.toml", fs.readFileSync("hosts.toml", "utf8").replace("match/", "item/"));
  const { status, output } = runInit([], ["strace", "-fy", "-o", "calls", "-e", "fsync,/^rename"]);
  if (status !== 0) throw new Error(output);
  const name = isControl ? "principal-log.toml" : "principals.toml";
  const calls = fs.readFileSync("calls", "utf8").split("\n");
  const index = calls.findIndex((call) => call.includes(`/${name}"`));
  const [temporaryName] = calls[index].match(/\.tmp\w+/);
  const isSynced = calls.slice(0, index).some((call) => call.includes(`${temporaryName}>`));
  return { hasPassed: isSynced, message: `${name} is ${isSynced ? "synced" : "not synced"}` };
});
