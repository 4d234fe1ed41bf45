// In a forked child, `leasehold_free_client` of the inherited client must return, because an exit handler
// may call it. With --control the child frees a client of its own.
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const program = await compileProgram(cluster, "c-free-blocks-after-fork.c");
  const { stdout } = await runProgram(program, [
    cluster.profilePath,
    isControl ? "own" : "inherited",
  ]);
  return { hasPassed: stdout === "freed", message: `the child's result is "${stdout}"` };
});
