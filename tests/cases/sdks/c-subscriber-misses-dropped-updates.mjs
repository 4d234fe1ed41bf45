// A C subscriber does not poll while updates are dropped, and its match finishes before it polls again.
// Its notices must reach the final state, or announce the dropped updates.
// With --control it polls before the finish.
import { compileProgram, isControl, runCase, runProgram } from "../support/client-cluster.mjs";

await runCase([], async ({ cluster }) => {
  const program = await compileProgram(cluster, "c-subscriber-misses-dropped-updates.c");
  const { stdout } = await runProgram(program, [cluster.profilePath, isControl ? "0" : "1"]);
  const [types, sequences] = stdout.trim().split("\n");
  const [actual, expected] = sequences.split(" ");
  return [
    actual === expected || /dropped/.test(types),
    `the subscriber ends at sequence ${actual}, and the match at ${expected}; other notices: ${types}`,
  ];
});
