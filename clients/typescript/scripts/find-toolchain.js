// Finds a Rust toolchain with the WebAssembly target. As a program, it fails if there is none.

import { spawnSync } from "node:child_process";
import { existsSync } from "node:fs";
import { delimiter, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

export const TARGET = "wasm32-unknown-unknown";
/** The oldest version for which conda-forge has the target. */
const CONDA_RUST_VERSION = "1.96.0";

export const root = fileURLToPath(new URL("../../..", import.meta.url));
export const targetDirectory = resolve(root, process.env.CARGO_TARGET_DIR ?? "target");
const toolchainDirectory = join(targetDirectory, "wasm-toolchain");

/** Returns whether the `rustc` on the PATH of `env` has the target's standard library. */
function hasTarget(env) {
  const { status, stdout } = spawnSync("rustc", ["--print", "target-libdir", "--target", TARGET], {
    env,
    encoding: "utf8",
  });
  return status === 0 && existsSync(stdout.trim());
}

/** Returns an environment in which cargo has the target. It installs one if micromamba exists. */
export function findToolchain() {
  const { env } = process;
  if (hasTarget(env)) return env;
  const condaEnv = { ...env, PATH: join(toolchainDirectory, "bin") + delimiter + env.PATH };
  if (hasTarget(condaEnv)) return condaEnv;
  const packages = ["rust", `rust-std-${TARGET}`].map((name) => `${name}=${CONDA_RUST_VERSION}`);
  const createArguments = ["create", "-y", "-p", toolchainDirectory, "-c", "conda-forge"];
  // This changes nothing outside the build directory, unlike rustup.
  spawnSync("micromamba", [...createArguments, "--quiet", ...packages], { stdio: "inherit" });
  if (hasTarget(condaEnv)) return condaEnv;
  console.error(`The TypeScript SDK needs Rust's WebAssembly target. Install it with:

    rustup target add ${TARGET}
`);
  process.exit(1);
}

if (process.argv[1] === fileURLToPath(import.meta.url)) findToolchain();
