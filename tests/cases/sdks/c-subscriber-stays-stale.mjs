// After dropped updates, a C subscriber's notices must reach the executor's state. Here a snapshot arrives
// while updates are still being dropped. With --control the subscriber does not call `read`.
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const program = await compileProgram(cluster, "c-subscriber-stays-stale.c");
  const { stdout } = await runProgram(program, [cluster.profilePath, isControl ? "0" : "1"]);
  const [actual, expected] = stdout.trim().split(" ");
  return {
    hasPassed: actual === expected,
    message: `the subscriber's last notice has sequence ${actual}, and the executor is at ${expected}`,
  };
});
