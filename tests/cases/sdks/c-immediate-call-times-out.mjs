// leasehold.h: "A method that needs no I/O also completes with a timeout of 0." The synchronous C# methods rely on it.
// `acknowledge_rollback` must not fail while other calls complete. With --control no other call is pending.
import { compileProgram, isControl, runCase, runProgram } from "../support/client-cluster.mjs";

await runCase([], async ({ cluster }) => {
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
  return [
    failureCount === 0,
    `${failureCount} of ${callCount} calls of acknowledge_rollback failed ${lines[0] ?? ""}`,
  ];
});
