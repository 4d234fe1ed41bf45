// In a forked child, `leasehold_free_client` of the inherited client must return, because an exit handler
// may call it. With --control the child frees a client of its own.
import { compileProgram, isControl, runCase, runProgram } from "../support/client-cluster.mjs";

await runCase([], async ({ cluster }) => {
  const program = await compileProgram(cluster, "c-free-blocks-after-fork.c");
  const { stdout } = await runProgram(program, [
    cluster.profilePath,
    isControl ? "own" : "inherited",
  ]);
  return [stdout === "freed", `the child's result is "${stdout}"`];
});
