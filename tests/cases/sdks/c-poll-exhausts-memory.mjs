// A C subscriber does not poll during 36,000 small updates (10 minutes at 60 Hz, under 1 MiB in all).
// Unread updates are limited to 64 MiB. With --control it polls regularly.
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MAX_MEMORY_MIB = 512;

await runCase(async () => {
  const cluster = await Cluster.start();
  const program = await compileProgram(cluster, "c-poll-exhausts-memory.c");
  const { stdout } = await runProgram(program, [cluster.profilePath, isControl ? "1" : "0"]);
  const [memoryMib, pollMs] = stdout.trim().split(" ").map(Number);
  return {
    hasPassed: memoryMib < MAX_MEMORY_MIB,
    message: `the peak memory is ${memoryMib} MiB, and the longest poll with timeout_ms 0 took ${pollMs} ms`,
  };
});
