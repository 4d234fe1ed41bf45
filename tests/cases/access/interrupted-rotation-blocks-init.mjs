// `init` runs again after it was killed in step 3 of the authority's rotation.
// strace delivers SIGKILL at each `unlinkat` of that step in turn. With --control, nothing is killed.
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, runInit } from "../support/init.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const failures = [];
  for (const callNumber of [1, 2, 3]) {
    createDeployment();
    for (const step of [1, 2])
      if (runInit(["--rotate-authority"]).status !== 0) throw new Error(`step ${step} failed`);
    const strace = [
      "strace",
      "-f",
      "-o",
      "/dev/null",
      "-e",
      `inject=unlinkat:signal=KILL:when=${callNumber}`,
    ];
    const { status, signal } = runInit(["--rotate-authority"], isControl ? [] : strace);
    if (status !== 0 && signal !== "SIGKILL") throw new Error(`step 3 exited with ${status}`);
    const next = runInit();
    console.log(
      callNumber,
      signal,
      fs.readdirSync("deployment/authority", { recursive: true }).join(" "),
      next.status,
    );
    if (next.status !== 0) failures.push(`after a kill at unlinkat ${callNumber}: ${next.output}`);
  }
  return { hasPassed: failures.length === 0, message: failures.join("; ") || "init runs again" };
});
