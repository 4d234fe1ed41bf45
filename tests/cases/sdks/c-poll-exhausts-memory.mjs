// A C subscriber does not poll during 36,000 small updates (10 minutes at 60 Hz, under 1 MiB in all).
// Unread updates are limited to 64 MiB. With --control it polls regularly.
import { compileProgram, isControl, runCase, runProgram } from "../support/client-cluster.mjs";

const MAX_MEMORY_MIB = 512;

await runCase([], async ({ cluster }) => {
  const program = await compileProgram(cluster, "c-poll-exhausts-memory.c");
  const { stdout } = await runProgram(program, [cluster.profilePath, isControl ? "1" : "0"]);
  const [memoryMib, pollMs] = stdout.trim().split(" ").map(Number);
  return [
    memoryMib < MAX_MEMORY_MIB,
    `the peak memory is ${memoryMib} MiB, and the longest poll with timeout_ms 0 took ${pollMs} ms`,
  ];
});
