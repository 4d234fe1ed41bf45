// Runs a deployment on the simulated hosts of tests/operations. Importing this module creates their network,
// and changes to a temporary working directory.
import { spawn } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { BINARY, CHECKOUT, log } from "./case.mjs";

export const GAME = "--profile deployment/profiles/game/profile.toml";
export const ALL_NODES = "$(ls deployment/nodes)";
let hostCount = 0;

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

const callHostFunction = (call) =>
  runCommand(
    `set -e; source ${CHECKOUT}/tests/operations/hosts.sh; nproc() { echo 1; }; ${call} >/dev/null`,
  );
export const startHost = (name) =>
  callHostFunction(`host_count=${hostCount++}; start_host ${name}.example.net`);
export const destroyHost = (name) =>
  callHostFunction(`rm -rf hosts/${name}.example.net.destroyed; destroy_host ${name}.example.net`);
export const selectBinary = (file) => runCommand(`ln -sfn ${file} bin/leasehold`);

/** Follows "Set up" of docs/guides/operations.md. `executors` maps a host's letter to the settings of its entry. */
export async function createDeployment({
  executors = { a: "cores = 1", b: "cores = 1" },
  header = "",
  footer = "",
  program = BINARY,
  editDeployment,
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
  await runCommand("leasehold init");
  editDeployment?.();
  await runCommand(`deployment/manage install ${ALL_NODES} && deployment/manage wait ${ALL_NODES}`);
}

/** Follows "Restore" of docs/guides/operations.md, and returns the output of `leasehold restore`. */
export async function restoreBackup(restoreArguments) {
  await runCommand(`deployment/manage kill ${ALL_NODES}`);
  const output = await runCommand(`leasehold restore ${restoreArguments}`);
  await runCommand(
    `deployment/manage install ${ALL_NODES} && deployment/manage wait ${ALL_NODES}`,
    60_000,
  );
  return output;
}

process.chdir(fs.mkdtempSync(path.join(os.tmpdir(), "deployment-")));
for (const name of Object.keys(process.env)) if (/_proxy$/i.test(name)) delete process.env[name];
process.env.PATH = `${process.cwd()}/bin:${process.env.PATH}`;
process.env.LEASEHOLD_PROFILE = `${process.cwd()}/deployment/profiles/admin/profile.toml`;
await callHostFunction("create_network");
await selectBinary(BINARY);
