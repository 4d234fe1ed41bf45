// configuration.md: "After a later edit, `init` prints the `leasehold principal` commands that apply it to the chain."
// 1. An operator removes an application's prefix from hosts.toml.
// 2. `leasehold init` cannot write its output, as with `>init.log` on a full disk, and exits with 1.
//    The operator repeats it.
// One of the two runs must print the withdrawal. --control omits the failed run.
import fs from "node:fs";
import { isControl, log, runCase } from "../support/case.mjs";
import { createDeployment, runInit } from "../support/init.mjs";

await runCase(async () => {
  createDeployment();
  fs.writeFileSync(
    "hosts.toml",
    fs.readFileSync("hosts.toml", "utf8").replace('"match/"', '"lobby/"'),
  );
  const redirectOutput = ["sh", "-c", 'exec "$@" >/dev/full', "sh"];
  const results = isControl ? [runInit()] : [runInit([], redirectOutput), runInit()];
  if (!isControl && results[0].status === 0) throw new Error("the first run has not failed");
  const output = results.map((result) => result.output).join("\n");
  log(output);
  const hasPassed = output.includes("principal withdraw game");
  return {
    hasPassed,
    message: `init ${hasPassed ? "prints" : "never prints"} the withdrawal of write:match/`,
  };
});
