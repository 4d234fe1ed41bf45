// Runs `leasehold init` in a temporary directory. It starts no node.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { BINARY } from "./case.mjs";

export function runInit(options = [], wrapper = []) {
  const [program, ...rest] = [...wrapper, BINARY, "init", ...options];
  const { status, signal, stdout, stderr } = spawnSync(program, rest, { encoding: "utf8" });
  return { status, signal, output: `${stdout}${stderr}`.trim() };
}

/** Creates a deployment with an import of one record, and makes its parent the working directory. */
export function createDeployment() {
  const directory = fs.mkdtempSync(join(tmpdir(), "leasehold-case-"));
  process.chdir(directory);
  fs.writeFileSync("records.bin", "LSHDIMP\x01\x01\x00\x01\x00\x00\x00kv");
  const voters = JSON.stringify([1, 2, 3, 4, 5].map((number) => `ledger-${number}.example.net`));
  fs.writeFileSync(
    "hosts.toml",
    `version = 1\nimport = "records.bin"\nvoters = ${voters}\n[[application]]\nname = "game"\nprefixes = ["match/"]\n` +
      `[[executor]]\nname = "executor-a"\nhost = "game-a.example.net"\ncores = 1\n`,
  );
  const { status, output } = runInit();
  if (status !== 0) throw new Error(output);
}
