// Each step of `init --rotate-authority` fails at its last write, and is repeated. The repetition must finish that step,
// because nodes that are two steps apart refuse each other. With --control, no write fails.
import path from "node:path";
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, runInit } from "../support/init.mjs";

await runCase({ ignoresRejections: true }, async () => {
  createDeployment();
  // The command generates the deployment before and after the step.
  const injection = "inject=/^rename:error=ENOSPC:when=2";
  const strace = [
    "strace",
    "-f",
    "-o",
    "/dev/null",
    "-P",
    path.resolve("deployment/manage"),
    "-e",
    injection,
  ];
  for (const step of [1, 2, 3, 1]) {
    if (!isControl) {
      const { output } = runInit(["--rotate-authority"], strace);
      if (!output.includes("No space left")) throw new Error(`no write has failed: ${output}`);
    }
    const { output } = runInit(["--rotate-authority"]);
    if (!output.includes(`step ${step} of 3`))
      return { hasPassed: false, message: `expected step ${step}: ${output}` };
  }
  return { hasPassed: true, message: "no step is skipped" };
});
