// `outcome_unknown` "is the only code after which the command may have taken effect" (CLI-1).
// `program replace` names two matches, one of which has a third program. With --control it names only that one.
import fs from "node:fs";
import { join } from "node:path";
import { isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleCountingProgram } from "../support/counting-program.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const runCommand = (...parameters) => cluster.runJsonCommand("client", ...parameters);
  const hashes = [];
  for (const upgrade of ["none", "count", "trap"]) {
    const path = join(cluster.directory, `${upgrade}.wasm`);
    fs.writeFileSync(path, assembleCountingProgram(upgrade));
    hashes.push((await runCommand("program", "deploy", path)).hash);
  }
  const [oldHash, newHash, otherHash] = hashes;
  await runCommand("put", "--base64", "first", Buffer.alloc(16).toString("base64"));
  const first = await runCommand("delegate", "first", "--program", oldHash);
  const second = await runCommand("delegate", "second", "--program", otherHash);
  const numbers = isControl ? [second.number] : [first.number, second.number];
  const replace = ["program", "replace", oldHash, newHash, "--delegation", ...numbers];
  const { error } = await runCommand(...replace);
  const hasSwitched = (await runCommand("delegation", first.number)).program === newHash;
  return {
    hasPassed: !hasSwitched || !error || error.code === "outcome_unknown",
    message: `the first match has switched: ${hasSwitched}; ${error?.code}: ${error?.message}`,
  };
});
