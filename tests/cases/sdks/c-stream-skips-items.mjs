// Threads read watches with `leasehold_call(stream, "next", timeout)` and repeat the call after a
// timeout, while the main thread runs `leasehold_poll_event`. No block may be skipped.
// With --control no thread runs `leasehold_poll_event`, and each process has one watch.
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const program = await compileProgram(cluster, "c-stream-skips-items.c");
  let totalSkipped = 0;
  const runReader = async ([timeoutMs, watchCount]) => {
    const options = [timeoutMs, 40, isControl ? 1 : watchCount, isControl ? 0 : 1].map(String);
    const { stdout } = await runProgram(program, [cluster.profilePath, ...options]);
    const [blockCount, skippedCount] = stdout.trim().split("\n").at(-1).split(" ").map(Number);
    console.log(`timeout_ms ${timeoutMs}: ${blockCount} blocks delivered, ${skippedCount} skipped`);
    totalSkipped += skippedCount;
  };
  await Promise.all(
    [
      [0, 1],
      [1, 8],
      [100, 32],
      [400, 16],
    ].map(runReader),
  );
  return {
    hasPassed: totalSkipped === 0,
    message: `the watches skipped ${totalSkipped} blocks without the error gap`,
  };
});
