// Runs a deployment on the simulated hosts of tests/operations, in new mount, network and PID namespaces.
// The working directory is a built checkout. Needs root, iproute2 and curl.
import { spawn, spawnSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { pathToFileURL } from "node:url";

export const checkout = process.cwd();
export const binary = path.join(checkout, "target/release/leasehold");
export const isControl = process.argv.includes("--control");
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const importSdk = (file) =>
  import(pathToFileURL(path.join(checkout, "clients/typescript/dist", file)));
export const { Transaction, Client } = await importSdk("index.js");
export const { connect, loadProfile } = await importSdk("node.js");
export const GAME = "--profile deployment/profiles/game/profile.toml";
export const ALL_NODES = "$(ls deployment/nodes)";
const startTime = Date.now();
let hostCount = 0;

export const log = (...items) =>
  console.log(`[${((Date.now() - startTime) / 1000).toFixed(1)} s]`, ...items);

/** Runs a bash command, and returns its exit status and output. */
export function tryCommand(command, timeoutMs = 150_000) {
  return new Promise((resolve) => {
    const child = spawn("timeout", ["-k", "1", `${timeoutMs / 1000}`, "bash", "-c", command], {
      stdio: ["ignore", "pipe", "pipe"],
    });
    let stdout = "",
      stderr = "";
    child.stdout.on("data", (chunk) => (stdout += chunk));
    child.stderr.on("data", (chunk) => (stderr += chunk));
    child.on("close", (status) =>
      resolve({ status, stdout, stderr, output: (stdout + stderr).trim() }),
    );
  });
}

/** Returns the standard output, or throws if the exit status is not 0. */
export async function runCommand(command, timeoutMs) {
  const result = await tryCommand(command, timeoutMs);
  if (result.status !== 0)
    throw new Error(`"${command}" exited with ${result.status}: ${result.output}`);
  return result.stdout.trim();
}

export async function printCommand(command, timeoutMs) {
  const result = await tryCommand(command, timeoutMs);
  log(
    `$ ${command.slice(0, 200)}\n${result.output.slice(0, 3000)}${result.status ? `\n(exit status ${result.status})` : ""}`,
  );
  return result;
}

export const readJson = async (command) =>
  JSON.parse((await tryCommand(`${command} --json`)).stdout);

export async function waitUntil(description, predicate, timeoutMs = 30_000) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(200)) {
    if (await predicate()) return;
  }
  throw new Error(`timeout of ${timeoutMs} ms while waiting until ${description}`);
}

const callHostFunction = (call) =>
  runCommand(
    `set -e; source ${checkout}/tests/operations/hosts.sh; nproc() { echo 1; }; ${call} >/dev/null`,
  );
export const startHost = (name) =>
  callHostFunction(`host_count=${hostCount++}; start_host ${name}.example.net`);
export const destroyHost = (name) =>
  callHostFunction(`rm -rf hosts/${name}.example.net.destroyed; destroy_host ${name}.example.net`);
export const selectBinary = (file) => runCommand(`ln -sfn ${file} bin/leasehold`);

/** Follows "Set up" of docs/operations.md. `executors` maps a host's letter to the settings of its entry. */
export async function createDeployment({
  executors = { a: "cores = 1", b: "cores = 1" },
  header = "",
  footer = "",
  program = binary,
} = {}) {
  await selectBinary(program);
  const voters = [1, 2, 3, 4, 5].map((number) => `ledger-${number}`);
  for (const host of [...voters, ...Object.keys(executors).map((letter) => `game-${letter}`)])
    await startHost(host);
  // Each executor host pins its processes to its first cores, so the hosts get different ranges.
  for (const letter of Object.keys(executors)) {
    const coreCount = os.availableParallelism(),
      first = Math.floor(Math.random() * Math.max(1, coreCount - 4));
    await tryCommand(
      `taskset -cp ${first}-${coreCount - 1} $(cat hosts/game-${letter}.example.net/pid)`,
    );
  }
  const entries = Object.entries(executors).map(
    ([letter, settings]) =>
      `[[executor]]\nname = "executor-${letter}"\nhost = "game-${letter}.example.net"\n${settings}\n`,
  );
  fs.writeFileSync(
    "hosts.toml",
    `version = 1\n${header}\nvoters = ${JSON.stringify(voters.map((name) => `${name}.example.net`))}\n` +
      `[[application]]\nname = "game"\nprefixes = ["match/", "wallet/"]\n${entries.join("")}${footer}\n`,
  );
  await runCommand(
    `leasehold init && deployment/manage install ${ALL_NODES} && deployment/manage wait ${ALL_NODES}`,
  );
}

/** Follows "Restore" of docs/operations.md, and returns the output of `leasehold restore`. */
export async function restoreBackup(restoreArguments) {
  await runCommand(`deployment/manage kill ${ALL_NODES}`);
  const output = await runCommand(`leasehold restore ${restoreArguments}`);
  await runCommand(
    `deployment/manage install ${ALL_NODES} && deployment/manage wait ${ALL_NODES}`,
    60_000,
  );
  return output;
}

/** `test` returns `{ isPassed, message }`. An exception is a failure of the set-up. */
export async function runCase(test) {
  if (!process.env.CASE_DIRECTORY) {
    const directory = fs.mkdtempSync(path.join(os.tmpdir(), "leasehold-case-"));
    const { status } = spawnSync(
      "unshare",
      [
        "--mount",
        "--net",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        "bash",
        "-c",
        '"$@"; exit $?',
        "bash",
        process.execPath,
        ...process.argv.slice(1),
      ],
      { stdio: "inherit", env: { ...process.env, CASE_DIRECTORY: directory } },
    );
    if (process.env.KEEP_DIRECTORY) console.error(`kept ${directory}`);
    else fs.rmSync(directory, { recursive: true, force: true });
    process.exit({ 0: 0, 101: 1 }[status] ?? 2);
  }
  process.chdir(process.env.CASE_DIRECTORY);
  for (const name of Object.keys(process.env)) if (/_proxy$/i.test(name)) delete process.env[name];
  process.env.PATH = `${process.cwd()}/bin:${process.env.PATH}`;
  process.env.LEASEHOLD_PROFILE = `${process.cwd()}/deployment/profiles/admin/profile.toml`;
  try {
    await callHostFunction("create_network");
    await selectBinary(binary);
    const { isPassed, message } = await test();
    console.log(`${isPassed ? "PASS" : "FAIL"}: ${message}`);
    process.exit(isPassed ? 0 : 101);
  } catch (error) {
    console.log(`ERROR: the set-up failed: ${error.stack}`);
    process.exit(2);
  }
}
