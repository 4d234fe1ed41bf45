// After dropped updates, a C subscriber's notices must reach the executor's state. Here a snapshot arrives
// while updates are still being dropped. With --control the subscriber does not call `read`.
import { compileProgram, isControl, runCase, runProgram } from "../support/client-cluster.mjs";

await runCase([], async ({ cluster }) => {
  const program = await compileProgram(cluster, "c-subscriber-stays-stale.c");
  const { stdout } = await runProgram(program, [cluster.profilePath, isControl ? "0" : "1"]);
  const [actual, expected] = stdout.trim().split(" ");
  return [
    actual === expected,
    `the subscriber's last notice has sequence ${actual}, and the executor is at ${expected}`,
  ];
});
