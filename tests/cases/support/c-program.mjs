/** Builds the C programs of cases. */
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { runProgram } from "./case.mjs";

/** Compiles the C file `name` of sdks/ against the checkout's library. Returns the program's path. */
export async function compileProgram(cluster, name) {
  const program = join(cluster.directory, "program");
  const library = resolve("target/release");
  const source = fileURLToPath(new URL(`../sdks/${name}`, import.meta.url));
  await runProgram("cc", [
    source,
    "-pthread",
    "-Iclients/c/include",
    `-L${library}`,
    "-lleasehold_ffi",
    `-Wl,-rpath,${library}`,
    "-o",
    program,
  ]);
  return program;
}
