// Shared set-up of the cases. The working directory must be a built checkout.
import { spawn, execFile } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";

const importSdk = (name) => import(pathToFileURL(resolve("clients/typescript/dist", name)));
export const { Transaction } = await importSdk("index.js");
export const { connect } = await importSdk("node.js");
export const BINARY = resolve("target/release/leasehold");
export const isControl = process.argv.includes("--control");
export const sleep = (durationMs) => new Promise((done) => setTimeout(done, durationMs));
export const TIMED_OUT = Symbol("timed out");
export const withTimeout = (promise, timeoutMs) =>
  new Promise((done, fail) => {
    const timer = setTimeout(() => done(TIMED_OUT), timeoutMs);
    promise.then(done, fail).finally(() => clearTimeout(timer));
  });

/** Returns the first truthy result of `check`, or throws after `timeoutMs`. */
export async function waitUntil(subject, check, timeoutMs = 30_000) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(100)) {
    const result = await check();
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutMs} ms: ${subject}`);
}

export class Cluster {
  children = [];

  async start(executorCount, extraOptions = []) {
    this.directory ??= fs.mkdtempSync(join(tmpdir(), "leasehold-data-"));
    const basePort = 10_000 + 100 * Math.floor(Math.random() * 200);
    const options = [
      "--dir",
      this.directory,
      "--executors",
      executorCount,
      "--base-port",
      basePort,
      ...extraOptions,
    ];
    this.launcher = spawn(BINARY, ["dev", ...options.map(String)], {
      stdio: ["ignore", "pipe", "ignore"],
    });
    for await (const line of createInterface(this.launcher.stdout)) {
      if (!line.startsWith("ready")) continue;
      this.nodes = JSON.parse(fs.readFileSync(join(this.directory, "nodes.json"), "utf8"));
      this.executors = this.nodes.filter((node) => node.role === "executor");
      this.voters = this.nodes.filter((node) => node.role !== "executor");
      this.profile = join(this.directory, "client.toml");
      this.launcher.stdout.resume();
      return connect(this.profile);
    }
    throw new Error("leasehold dev exited before the cluster was ready");
  }

  /** Starts a new chain in the same directory, whose genesis has `value` for the parameter `name`. */
  async restartWithParameter(name, value) {
    if (this.launcher.exitCode === null && this.launcher.kill("SIGTERM"))
      await once(this.launcher, "exit");
    for (const node of this.voters) fs.rmSync(node.data_dir, { recursive: true });
    for (const entry of fs.readdirSync(this.directory, { recursive: true })) {
      const path = join(this.directory, entry);
      if (/(^|\/)started|\.lease$/.test(entry)) fs.rmSync(path, { recursive: true, force: true });
      if (entry.endsWith("genesis.toml"))
        fs.writeFileSync(
          path,
          fs
            .readFileSync(path, "utf8")
            .replace(new RegExp(`^${name} .*`, "m"), `${name} = ${value}`),
        );
    }
    return this.start(this.executors.length);
  }

  getNode(name) {
    return this.nodes.find((node) => node.name === name);
  }

  isRunning(node) {
    try {
      const commandLine = fs.readFileSync(`/proc/${node.pid}/cmdline`, "utf8");
      return commandLine.includes(this.directory);
    } catch {
      return false;
    }
  }

  signalNode(node, signal) {
    if (this.isRunning(node)) process.kill(node.pid, signal);
  }

  async stopNode(node, signal) {
    this.signalNode(node, signal);
    await waitUntil(`the exit of ${node.name}`, () => !this.isRunning(node), 60_000);
    await sleep(200);
  }

  /** `wrapper` is a command that executes its arguments, such as `prlimit`. */
  restartNode(node, wrapper = []) {
    const log = fs.openSync(this.getLogPath(node), "a");
    const [program, ...rest] = [...wrapper, ...node.command];
    const child = spawn(program, rest, { stdio: ["ignore", log, log] });
    fs.closeSync(log);
    this.children.push(child);
    node.pid = child.pid;
  }

  getLogPath(node) {
    return join(this.directory, "logs", `${node.name}.log`);
  }

  searchLogs(pattern, nodes = this.nodes) {
    return nodes.flatMap((node) =>
      fs
        .readFileSync(this.getLogPath(node), "utf8")
        .split("\n")
        .filter((line) => pattern.test(line))
        .map((line) => `${node.name}: ${line}`),
    );
  }

  async getMetric(node, name) {
    const url = node.http.startsWith("http") ? node.http : `http://${node.http}`;
    const text = await (
      await fetch(`${url}/metrics`, { signal: AbortSignal.timeout(3000) })
    ).text();
    return Number(text.match(new RegExp(`^leasehold_executor_${name} (\\S+)`, "m"))?.[1]);
  }

  runCommand(commandArguments, profile = this.profile) {
    return new Promise((done) =>
      execFile(
        BINARY,
        [...commandArguments.map(String), "--profile", profile, "--json"],
        (_, stdout, stderr) => {
          try {
            done(JSON.parse(stdout));
          } catch {
            done({ error: { code: "unparsed", message: stdout + stderr } });
          }
        },
      ),
    );
  }

  async stop() {
    for (const node of this.nodes ?? []) this.signalNode(node, "SIGKILL");
    for (const child of [this.launcher, ...this.children]) {
      if (child && child.exitCode === null && child.signalCode === null) {
        child.kill("SIGKILL");
        await once(child, "exit");
      }
    }
    await sleep(300);
    if (process.env.LOG_DIRECTORY)
      fs.cpSync(join(this.directory, "logs"), process.env.LOG_DIRECTORY, { recursive: true });
    if (this.directory) fs.rmSync(this.directory, { recursive: true, force: true });
  }
}

/** `test` returns `[hasPassed, message]`. An exception is a failure of the set-up. */
export async function runCase(executorCount, test, devOptions = []) {
  const cluster = new Cluster();
  let status, line;
  for (const signal of ["SIGINT", "SIGTERM"])
    process.on(signal, () => cluster.stop().then(() => process.exit(2)));
  process.on("unhandledRejection", () => {});
  try {
    const [hasPassed, message] = await test(
      cluster,
      await cluster.start(executorCount, devOptions),
    );
    [status, line] = hasPassed ? [0, `PASS: ${message}`] : [1, `FAIL: ${message}`];
  } catch (error) {
    [status, line] = [2, `ERROR: the set-up failed: ${error.stack}`];
  }
  await cluster.stop();
  console.log(line);
  process.exit(status);
}

/** Follows the successors of delegation `number`. */
export async function getLatestDelegation(client, number) {
  for (;;) {
    const info = await client.getDelegation(number);
    if (info.end?.continuation.type !== "successor") return info;
    number = info.end.continuation.value.number;
  }
}

export const encodeVarint = (value) =>
  value < 128 ? [value] : [(value & 127) | 128, ...encodeVarint(value >>> 7)];
const withLength = (bytes) => encodeVarint(bytes.length).concat(bytes);
const encodeVector = (items) => encodeVarint(items.length).concat(...items);
const encodeName = (text) => withLength([...Buffer.from(text)]);

/**
 * Returns a module with the imports `reject` (function 0) and `reply` (1), and `data` at address 0.
 * `bodies` have the type (i32) -> (), start with their locals, and the first is the entry point.
 */
export function assembleModule(bodies, data = "") {
  const encodeSection = (id, items) => [id].concat(withLength(encodeVector(items)));
  return Uint8Array.from(
    [0, 0x61, 0x73, 0x6d, 1, 0, 0, 0].concat(
      encodeSection(1, [
        [0x60, 1, 0x7f, 0],
        [0x60, 2, 0x7f, 0x7f, 0],
      ]),
      encodeSection(
        2,
        ["reject", "reply"].map((name) => [
          ...encodeName("leasehold_v1"),
          ...encodeName(name),
          0,
          1,
        ]),
      ),
      encodeSection(
        3,
        bodies.map(() => [0]),
      ),
      encodeSection(5, [[0, 112]]),
      encodeSection(7, [
        [...encodeName("memory"), 2, 0],
        [...encodeName("leasehold_call_v1"), 0, 2],
      ]),
      encodeSection(10, bodies.map(withLength)),
      encodeSection(11, [[0, 0x41, 0, 0x0b, ...encodeName(data)]]),
    ),
  );
}

/** Returns the process IDs of the children of `node`, which are its compilers. */
export function listChildren(node) {
  try {
    return fs
      .readdirSync(`/proc/${node.pid}/task`)
      .flatMap((task) =>
        fs
          .readFileSync(`/proc/${node.pid}/task/${task}/children`, "utf8")
          .split(" ")
          .filter(Boolean)
          .map(Number),
      );
  } catch {
    return [];
  }
}

/** Returns a function body with `storeCount` conditional stores, which only costs compilation time and memory. */
export const createLargeBody = (storeCount) =>
  [0].concat(
    Array.from({ length: storeCount }, (_, index) => [
      0x20,
      0,
      0x28,
      2,
      index % 128,
      0x04,
      0x40,
      0x20,
      0,
      0x41,
      index % 64,
      0x36,
      2,
      index % 127,
      0x0b,
    ]).flat(),
    [0x0b],
  );
