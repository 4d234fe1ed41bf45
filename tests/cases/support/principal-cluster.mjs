// Shared set-up: a temporary `leasehold dev` cluster, principals, HTTP requests and the verdict.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

const importSdk = (file) => import(pathToFileURL(resolve("clients/typescript/dist", file)).href);
export const { Client, Transaction } = await importSdk("index.js");
const { loadProfile } = await importSdk("node.js");
const BINARY = resolve("target/release/leasehold");
export const isControl = process.argv.includes("--control");
export { sleep };

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "leasehold-case-"));
  nodes = [];

  async start(options = []) {
    this.launcher = spawn(BINARY, ["dev", "--dir", this.directory, ...options], {
      stdio: ["ignore", "pipe", "ignore"],
    });
    for await (const line of createInterface(this.launcher.stdout))
      if (line.startsWith("ready")) break;
    this.nodes = JSON.parse(readFileSync(join(this.directory, "nodes.json"), "utf8"));
    this.profile = await loadProfile(this.getProfilePath("client"));
  }

  getProfilePath(name) {
    return join(this.directory, `${name}.toml`);
  }

  getNode(name) {
    return this.nodes.find((node) => node.name === name);
  }

  restartNode(name) {
    const node = this.getNode(name);
    const log = openSync(node.log, "a");
    node.pid = spawn(node.command[0], node.command.slice(1), { stdio: ["ignore", log, log] }).pid;
  }

  listExitedNodes() {
    const isRunning = ({ pid }) => {
      try {
        return !/^State:\s+Z/m.test(readFileSync(`/proc/${pid}/status`, "utf8"));
      } catch {
        return false;
      }
    };
    return this.nodes.filter((node) => !isRunning(node));
  }

  getPeakMebibytes(name) {
    return Math.round(
      /VmHWM:\s+(\d+)/.exec(readFileSync(`/proc/${this.getNode(name).pid}/status`, "utf8"))[1] /
        1024,
    );
  }

  async runCommand(profile, ...commandArguments) {
    const env = { ...process.env, LEASEHOLD_PROFILE: this.getProfilePath(profile) };
    return (await promisify(execFile)(BINARY, commandArguments.map(String), { env })).stdout.trim();
  }

  async connect(profile = "client", options = {}) {
    return new Client({ ...(await loadProfile(this.getProfilePath(profile))), ...options });
  }

  connectWithoutKey(options = {}) {
    return new Client({ ...this.profile, key: undefined, ...options });
  }

  /** Creates a principal with a new key and a profile of the same name, and returns its client. */
  async createPrincipal(name, ...permissions) {
    const publicKey = await this.runCommand(
      "admin",
      "key",
      "generate",
      join(this.directory, "keys", `${name}.key`),
    );
    await this.runCommand("admin", "principal", "grant", name, ...permissions, "--key", publicKey);
    const profile = readFileSync(this.getProfilePath("client"), "utf8").replace(
      "client.key",
      `${name}.key`,
    );
    writeFileSync(this.getProfilePath(name), profile);
    return Object.assign(await this.connect(name), { publicKey });
  }

  async getJson(path, token, nodeIndex = 0) {
    const headers = token ? { authorization: `Bearer ${token}` } : {};
    const response = await fetch(this.profile.ledgerUrls[nodeIndex] + path, { headers });
    return { status: response.status, ...(await response.json()) };
  }

  /** Calls `handleEvent(name, data)` for each server-sent event, until the stream ends. */
  async openEventStream(path, token, handleEvent) {
    const headers = token ? { authorization: `Bearer ${token}` } : {};
    const response = await fetch(this.profile.ledgerUrls[0] + path, { headers });
    if (response.status !== 200) throw new Error(`${path} answered ${response.status}`);
    const readEvents = async () => {
      let buffer = "";
      for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
        const events = (buffer + text).split("\n\n");
        buffer = events.pop();
        for (const event of events) {
          const [name, data] = [/^event: ([^\n]*)/, /\ndata: ([^\n]*)/].map(
            (pattern) => pattern.exec(event)?.[1],
          );
          if (name) handleEvent(name, JSON.parse(data));
        }
      }
    };
    readEvents().catch(() => {});
  }

  async stop() {
    const exited = new Set(this.listExitedNodes());
    if (this.launcher?.exitCode === null) {
      this.launcher.kill(this.nodes.length ? "SIGKILL" : "SIGTERM");
      await once(this.launcher, "exit");
    }
    for (const node of this.nodes.filter((candidate) => !exited.has(candidate))) {
      try {
        process.kill(node.pid, "SIGKILL");
      } catch {
        // The node has already exited.
      }
    }
    await sleep(300);
    rmSync(this.directory, { recursive: true, force: true, maxRetries: 5 });
  }
}

export async function waitUntil(description, timeoutMs, isDone) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(100)) {
    const result = await isDone();
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
}

/** `checkPromise(cluster)` returns the violations. Exits 0 without any, 1 with some, and 2 on an exception. */
export async function runCase(
  promise,
  checkPromise,
  { clusterOptions = [], timeoutMs = 170_000 } = {},
) {
  const cluster = new Cluster();
  process.on("unhandledRejection", () => {});
  let verdict;
  let exitCode = 2;
  try {
    const timeout = sleep(timeoutMs).then(() =>
      Promise.reject(new Error(`timeout after ${timeoutMs} ms`)),
    );
    const exception = new Promise((_, reject) => process.on("uncaughtException", reject));
    const violations = await Promise.race([
      cluster.start(clusterOptions).then(() => checkPromise(cluster)),
      timeout,
      exception,
    ]);
    [exitCode, verdict] = violations.length
      ? [1, `FAIL: ${violations.join("; ")}`]
      : [0, `PASS: ${promise}`];
  } catch (error) {
    console.log(error);
    verdict = `FAIL: the set-up failed: ${error.message}`;
  }
  await cluster.stop();
  console.log(verdict);
  process.exit(exitCode);
}
