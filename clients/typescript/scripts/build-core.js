// Compiles the SDK core to WebAssembly, and writes it to dist/core/module-text.js.

import { execFileSync } from "node:child_process";
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";
import { encodeModule } from "../dist/core/module-encoding.js";
import { findToolchain, root, TARGET, targetDirectory } from "./find-toolchain.js";

/** Keeps the paths of the dependencies' sources on this machine out of the module's messages. */
function listPathFlags() {
  const sources = join(process.env.CARGO_HOME ?? join(homedir(), ".cargo"), "registry", "src");
  const registries = existsSync(sources) ? readdirSync(sources) : [];
  return registries.map((name) => `--remap-path-prefix=${join(sources, name)}=`);
}

function compileModule() {
  const buildDirectory = join(targetDirectory, "wasm-build");
  const env = { ...findToolchain(), CARGO_TARGET_DIR: buildDirectory };
  const runCargo = (...cargoArguments) =>
    execFileSync("cargo", [...cargoArguments, "--locked", `--target=${TARGET}`], {
      cwd: root,
      env,
      stdio: "inherit",
    });
  runCargo("fetch");
  const flags = [
    "-Clink-arg=--compress-relocations",
    // Code with small stack frames repeats the same offsets and locals, and so compresses better.
    "-Cllvm-args=-inline-max-stacksize=96",
    '--cfg=sha2_backend_soft="compact"',
    ...listPathFlags(),
  ];
  env.CARGO_ENCODED_RUSTFLAGS = flags.join("\x1f");
  runCargo("build", "--package=leasehold-ffi", "--profile=wasm");
  return readFileSync(join(buildDirectory, TARGET, "wasm", "leasehold_ffi.wasm"));
}

const text = JSON.stringify(encodeModule(compileModule()));
writeFileSync(
  new URL("../dist/core/module-text.js", import.meta.url),
  `export const ENCODED_MODULE = ${text};\n`,
);
