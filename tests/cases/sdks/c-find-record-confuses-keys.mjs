// `leasehold_find_record` must not return the record of "wallet/ann\0x" for "wallet/ann". --control uses "-" for NUL.
import { execFileSync } from "node:child_process";
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const separator = isControl ? "-" : "\0";
  const refusal = await client
    .write(new Transaction().put("wallet/ann", "own").put(`wallet/ann${separator}x`, "foreign"))
    .then(
      () => undefined,
      (error) => error,
    );
  if (refusal?.code === "invalid") return { hasPassed: true, message: "the key is refused" };
  if (refusal) throw refusal;
  const [program, library] = [`${cluster.directory}/program`, resolve("target/release")];
  const source = fileURLToPath(new URL("c-find-record-confuses-keys.c", import.meta.url));
  execFileSync("cc", [
    source,
    "-Iclients/c/include",
    `-L${library}`,
    "-lleasehold_ffi",
    `-Wl,-rpath,${library}`,
    "-o",
    program,
  ]);
  const value = execFileSync(program, [cluster.profilePath, String(separator.charCodeAt(0))], {
    encoding: "utf8",
  });
  return { hasPassed: value === "own", message: `wallet/ann is "${value}", expected "own"` };
});
