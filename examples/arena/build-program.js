// Compiles the arena's rules to dist/program.wasm.

import { execFileSync } from "node:child_process";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import {
  findToolchain,
  root,
  TARGET,
  targetDirectory,
} from "../../clients/typescript/scripts/find-toolchain.js";

const buildDirectory = join(targetDirectory, "wasm-build");
execFileSync(
  "cargo",
  [
    "rustc",
    "--locked",
    "--package=leasehold-arena",
    `--target=${TARGET}`,
    "--profile=program",
    "--crate-type=cdylib",
  ],
  { cwd: root, env: { ...findToolchain(), CARGO_TARGET_DIR: buildDirectory }, stdio: "inherit" },
);
copyFileSync(
  join(buildDirectory, TARGET, "program", "leasehold_arena.wasm"),
  new URL("dist/program.wasm", import.meta.url),
);
