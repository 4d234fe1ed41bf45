// leasehold.h: "A method that needs no I/O also completes with a timeout of 0." The synchronous C# methods rely on it.
// `acknowledge_rollback` must not fail while other calls complete. With --control no other call is pending.
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const program = await compileProgram(cluster, "c-immediate-call-times-out.c");
  const lines = (
    await runProgram(program, [
      cluster.profilePath,
      isControl ? "30" : "100",
      isControl ? "0" : "4096",
    ])
  ).stdout
    .trim()
    .split("\n");
  const [callCount, failureCount] = lines.pop().split(" ").map(Number);
  return {
    hasPassed: failureCount === 0,
    message: `${failureCount} of ${callCount} calls of acknowledge_rollback failed ${lines[0] ?? ""}`,
  };
});
