// If one of the chain's files is missing, `init` names it and changes nothing.
// The stored import is missing; a stored backup takes the same path. With --control, genesis.toml is missing.
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, runInit } from "../support/init.mjs";

await runCase({ ignoresRejections: true }, async () => {
  createDeployment();
  fs.rmSync(
    `deployment/${isControl ? "genesis.toml" : fs.readdirSync("deployment").find((name) => name.startsWith("import-"))}`,
  );
  const paths = fs.readdirSync("deployment", { recursive: true });
  const { status, output } = runInit();
  console.log(output);
  const deleted = paths.filter((path) => !fs.existsSync(`deployment/${path}`));
  return {
    hasPassed: deleted.length === 0,
    message: `init exited with ${status} and deleted ${deleted.join(", ") || "nothing"}`,
  };
});
