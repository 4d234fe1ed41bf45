// Compiles the SDK core to WebAssembly, and writes it to dist/core/module-text.js.

import { execFileSync, spawnSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { delimiter, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

const TARGET = "wasm32-unknown-unknown";
/** The oldest version for which conda-forge has the target. */
const CONDA_RUST_VERSION = "1.96.0";

const root = fileURLToPath(new URL("../../..", import.meta.url));
const targetDirectory = resolve(root, process.env.CARGO_TARGET_DIR ?? "target");
const toolchainDirectory =
  process.env.LEASEHOLD_WASM_TOOLCHAIN ?? join(targetDirectory, "wasm-toolchain");

/** Returns whether the `rustc` on the PATH of `env` has the target's standard library. */
function hasTarget(env) {
  const { status, stdout } = spawnSync("rustc", ["--print", "target-libdir", "--target", TARGET], {
    env,
    encoding: "utf8",
  });
  return status === 0 && existsSync(stdout.trim());
}

function tryCommand(program, ...programArguments) {
  return spawnSync(program, programArguments, { stdio: ["ignore", "ignore", "pipe"] }).status === 0;
}

/** Returns the environment in which cargo can build for the target, which it installs if it can. */
function findToolchain() {
  const { env } = process;
  if (hasTarget(env)) return env;
  const condaEnv = { ...env, PATH: join(toolchainDirectory, "bin") + delimiter + env.PATH };
  if (hasTarget(condaEnv)) return condaEnv;
  const packages = ["rust", `rust-std-${TARGET}`].map((name) => `${name}=${CONDA_RUST_VERSION}`);
  console.error(`Installing Rust's ${TARGET} target.`);
  const createArguments = ["create", "-y", "-p", toolchainDirectory, "-c", "conda-forge"];
  if (tryCommand("micromamba", ...createArguments, ...packages) && hasTarget(condaEnv))
    return condaEnv;
  console.error(`The TypeScript SDK needs Rust's WebAssembly target. Install it with:

    rustup target add ${TARGET}
`);
  process.exit(1);
}

/**
 * One character per byte keeps the module's repetitions aligned for gzip and brotli, which base64
 * does not. The escapes keep the file ASCII, whatever character set a page declares.
 */
function toStringLiteral(bytes) {
  return JSON.stringify(bytes.toString("latin1")).replace(
    /\\u00(..)|\\.|[\x7f-\xff<]/g,
    (match, digits) => {
      if (digits) return `\\x${digits}`;
      return match.length > 1 ? match : `\\x${match.charCodeAt(0).toString(16)}`;
    },
  );
}

const buildDirectory = join(targetDirectory, "wasm-build");
execFileSync(
  "cargo",
  ["build", "--locked", "--package=leasehold-ffi", `--target=${TARGET}`, "--profile=wasm"],
  { cwd: root, env: { ...findToolchain(), CARGO_TARGET_DIR: buildDirectory }, stdio: "inherit" },
);
const encoding = readFileSync(join(buildDirectory, TARGET, "wasm", "leasehold_ffi.wasm"));
const outputDirectory = fileURLToPath(new URL("../dist/core", import.meta.url));
mkdirSync(outputDirectory, { recursive: true });
writeFileSync(
  join(outputDirectory, "module-text.js"),
  `export const MODULE_TEXT = ${toStringLiteral(encoding)};\n`,
);
