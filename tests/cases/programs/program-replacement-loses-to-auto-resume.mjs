// docs/programs.md: "To replace the program of a running match, `revoke` it first."
// The game server has auto_resume, which that page recommends. With --control it has not.
import { readFileSync } from "node:fs";
import { isControl, runCase, runCommand, sleep } from "../support/dev-cluster.mjs";

await runCase("the program is replaced", [], async ({ cluster, client }) => {
  const module = readFileSync("crates/program/examples/race.wasm");
  const emptyCustomSection = Buffer.from([0, 2, 1, 97]);
  const program = await client.deployProgram(module);
  const replacement = await client.deployProgram(Buffer.concat([module, emptyCustomSection]));
  const { number } = await client.delegate("race", {
    keys: ["ann"],
    program,
    autoResume: !isControl,
  });
  await runCommand(cluster, ["revoke", number]);
  await sleep(1000);
  const { error } = await runCommand(cluster, ["resume", number, "--program", replacement]);
  return error ? [`${error.code}: ${error.message}`] : [];
});
