// A C subscriber does not poll while updates are dropped, and its match finishes before it polls again.
// Its notices must reach the final state, or announce the dropped updates.
// With --control it polls before the finish.
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const program = await compileProgram(cluster, "c-subscriber-misses-dropped-updates.c");
  const { stdout } = await runProgram(program, [cluster.profilePath, isControl ? "0" : "1"]);
  const [types, sequences] = stdout.trim().split("\n");
  const [actual, expected] = sequences.split(" ");
  return {
    hasPassed: actual === expected || /dropped/.test(types),
    message: `the subscriber ends at sequence ${actual}, and the match at ${expected}; other notices: ${types}`,
  };
});
