// Finds a Rust toolchain with the WebAssembly target. As a program, it fails if there is none.
// With --offer-install it first offers conda-forge's, if micromamba exists. Only the workspace's
// `npm run build` and CI pass that, so building or installing the package installs no toolchain.

import { spawnSync } from "node:child_process";
import { existsSync } from "node:fs";
import { delimiter, join, resolve } from "node:path";
import { createInterface } from "node:readline/promises";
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

/** Returns an environment in which cargo has the target, if there is one. */
function findEnvironment() {
  const { env } = process;
  const condaEnv = { ...env, PATH: join(toolchainDirectory, "bin") + delimiter + env.PATH };
  return [env, condaEnv].find(hasTarget);
}

/** As findEnvironment, but it exits if there is none. */
export function findToolchain() {
  const env = findEnvironment();
  if (env) return env;
  console.error(`The TypeScript SDK needs Rust's WebAssembly target. Install it with:

    rustup target add ${TARGET}
`);
  process.exit(1);
}

/** A script without a terminal accepts. Unlike rustup, it changes only the build directory. */
async function offerInstallation() {
  if (findEnvironment() || spawnSync("micromamba", ["--version"]).status !== 0) return;
  const description = `Rust ${CONDA_RUST_VERSION} for WebAssembly (2 GB) into ${toolchainDirectory}`;
  if (process.stdin.isTTY) {
    const terminal = createInterface(process.stdin, process.stderr);
    const answer = await terminal.question(`Install ${description}? [y/N] `);
    terminal.close();
    if (!/^y/i.test(answer)) return;
  }
  console.error(`Installing ${description}`);
  const packages = ["rust", `rust-std-${TARGET}`].map((name) => `${name}=${CONDA_RUST_VERSION}`);
  const createArguments = ["create", "-y", "-p", toolchainDirectory, "-c", "conda-forge"];
  spawnSync("micromamba", [...createArguments, "--quiet", ...packages], { stdio: "inherit" });
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  if (process.argv.includes("--offer-install")) await offerInstallation();
  findToolchain();
}
