/**
 * The life cycle and the helpers of every case. The working directory must be a built checkout.
 * Importing this module restarts the script in new network, mount and PID namespaces, which needs root.
 */
import { execFile, execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

const [EXIT_PASS, EXIT_FAIL, EXIT_ERROR] = [0, 1, 2];

function reportError(error) {
  console.log("ERROR: the set-up failed:", error);
  process.exit(EXIT_ERROR);
}

/**
 * Runs this script again in new namespaces, and returns the result of `spawnSync`. The PID namespace ends every process
 * that the script leaves behind. Its files are in a tmpfs, so that its writes do not delay the syncs of other tests.
 */
export function spawnIsolatedScript({ environment = {}, stdout = "inherit" } = {}) {
  const unshare = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"];
  if (spawnSync(unshare[0], [...unshare.slice(1), "true"]).status !== 0)
    reportError("`unshare` cannot create namespaces without root");
  const directory = fs.mkdtempSync(join(tmpdir(), "leasehold-case-"));
  // Bash stays as process 1, and reaps orphans.
  const setUp = `ip link set lo up && mount -t tmpfs tmpfs "$TMPDIR" || exit ${EXIT_ERROR}; "$@"; exit`;
  const script = [process.execPath, ...process.execArgv, ...process.argv.slice(1)];
  const result = spawnSync(
    "setpriv",
    ["--pdeathsig", "KILL", ...unshare, "bash", "-c", setUp, "bash", ...script],
    {
      stdio: ["inherit", stdout, "inherit"],
      encoding: "utf8",
      env: { ...process.env, ...environment, TMPDIR: directory, CASE_IS_ISOLATED: "1" },
    },
  );
  fs.rmdirSync(directory);
  return { status: result.status ?? EXIT_ERROR, stdout: result.stdout };
}

if (!process.env.CASE_IS_ISOLATED) process.exit(spawnIsolatedScript().status);
process.on("uncaughtException", reportError);

export const CHECKOUT = process.cwd();
export const BINARY = join(CHECKOUT, "target/release/leasehold");
const importSdk = (file) => import(pathToFileURL(join(CHECKOUT, "clients/typescript/dist", file)));
export const { Client, Transaction } = await importSdk("index.js");
export const { connect, loadProfile } = await importSdk("node.js");

export { sleep };
export const hasFlag = (name) => process.argv.includes(`--${name}`);
export const isControl = hasFlag("control");

/** Returns the value of `--name`, as a number if `defaultValue` is one. */
export function getOption(name, defaultValue) {
  if (!hasFlag(name)) return defaultValue;
  const text = process.argv[process.argv.indexOf(`--${name}`) + 1];
  return typeof defaultValue === "number" ? Number(text) : text;
}

/** Returns the seconds since the start of this process. */
export const getTime = () => performance.now() / 1000;
export const log = (...values) => console.log(getTime().toFixed(2).padStart(7), ...values);
export const formatJson = (value) =>
  JSON.stringify(value, (_, field) => (typeof field === "bigint" ? `${field}` : field));

export const runProgram = promisify(execFile);
export const runShell = (script) =>
  execFileSync("sh", ["-ec", script], { encoding: "utf8" }).trim();

/**
 * Returns the first truthy result of `check`, or undefined after `timeoutMs`.
 * With `retriesErrors`, an exception counts as a falsy result.
 */
export async function pollUntil(timeoutMs, check, { intervalMs = 50, retriesErrors = false } = {}) {
  const deadline = performance.now() + timeoutMs;
  for (; performance.now() < deadline; await sleep(intervalMs)) {
    try {
      const result = await check();
      if (result) return result;
    } catch (error) {
      if (!retriesErrors) throw error;
    }
  }
}

/** As `pollUntil`, and throws after `timeoutMs`. */
export async function waitUntil(description, timeoutMs, check, options) {
  const result = await pollUntil(timeoutMs, check, options);
  if (!result) throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
  return result;
}

export const TIMEOUT = Symbol("timeout");

/** Resolves to `timeoutValue` if `promise` does not settle within `timeoutMs`. */
export function withTimeout(promise, timeoutMs, timeoutValue = TIMEOUT) {
  let timer;
  const timeout = new Promise((resolve) => (timer = setTimeout(resolve, timeoutMs, timeoutValue)));
  return Promise.race([promise, timeout]).finally(() => clearTimeout(timer));
}

/** Returns `{ value }`, `{ error }` or, after `timeoutMs`, `{ isPending: true }`. */
export function settle(promise, timeoutMs) {
  const result = Promise.resolve(promise).then(
    (value) => ({ value }),
    (error) => ({ error }),
  );
  return withTimeout(result, timeoutMs, { isPending: true });
}

/** Describes a result of `settle`. */
export function describeResult({ error, isPending }) {
  return isPending ? "pending" : error ? `${error.code}: ${error.message}` : "ok";
}

/** Returns a verdict that passes with `passMessage` if `violations` is empty. */
export function createVerdict(violations, passMessage) {
  const hasPassed = violations.length === 0;
  return { hasPassed, message: hasPassed ? passMessage : violations.join("; ") };
}

/**
 * Usage: `runCase([{ timeoutMs, ignoresRejections }], check)`. `check` returns the verdict `{ hasPassed, message }`,
 * and the process exits with 0 or 1. After an exception, a run beyond `timeoutMs` or, without `ignoresRejections`,
 * an unhandled rejection, it exits with 2.
 */
export async function runCase(...parameters) {
  const [check, { timeoutMs, ignoresRejections = false } = {}] = parameters.reverse();
  if (ignoresRejections) process.on("unhandledRejection", () => {});
  if (timeoutMs) setTimeout(reportError, timeoutMs, `timeout after ${timeoutMs} ms`);
  const verdict = await check().catch(reportError);
  if (!Object.hasOwn(verdict ?? {}, "hasPassed"))
    reportError(`the case returned ${formatJson(verdict)} instead of { hasPassed, message }`);
  console.log(`${verdict.hasPassed ? "PASS" : "FAIL"}: ${verdict.message}`);
  process.exit(verdict.hasPassed ? EXIT_PASS : EXIT_FAIL);
}
