/** Launches the nodes of a `leasehold dev` chain, and controls their processes. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import * as toml from "smol-toml";
import { Bridge } from "./bridge.mjs";
import {
  BINARY,
  Client,
  connect,
  loadProfile,
  log,
  runProgram,
  runShell,
  sleep,
  waitUntil,
} from "./case.mjs";
import { requestJson } from "./http.mjs";

/** Each node that `startNode` starts has its own group ID, by which nft recognizes its sockets. */
const FIRST_GROUP_ID = 61000;

export function editToml(path, edit) {
  const value = toml.parse(fs.readFileSync(path, "utf8"));
  edit(value);
  fs.writeFileSync(path, toml.stringify(value));
}

export function replaceInFile(path, pattern, replacement) {
  fs.writeFileSync(path, fs.readFileSync(path, "utf8").replace(pattern, replacement));
}

/**
 * @typedef {object} ClusterOptions
 * @property {number} [executorCount] Defaults to that of `leasehold dev`.
 * @property {number} [replicaCount]
 * @property {number} [archiveCount]
 * @property {number} [relayCount]
 * @property {string | string[]} [regions]
 * @property {object} [genesis] Parameters of genesis.toml. If it is set, even to `{}`, the chain starts on empty disks.
 *   Otherwise it continues the blocks of `leasehold dev`.
 * @property {number} [snapshotIntervalBytes]
 * @property {number} [mtu] The MTU of the loopback interface.
 * @property {boolean | { maxSendBufferBytes: number }} [bridge] Gives each node its own network namespace: see bridge.mjs.
 */

/** A parameter `node` is an element of `nodes`, or its name. */
export class Cluster {
  directory = fs.mkdtempSync(join(tmpdir(), "chain-"));
  profilePath = this.getProfilePath("client");
  genesisPath = join(this.directory, "genesis.toml");
  children = new Set();
  unexpectedExits = [];
  /** Called with `(node, code, signal)` when a node of `startNode` exits without `stopNode`. */
  handleExit;

  /**
   * Returns a running cluster.
   * @param {ClusterOptions} [options]
   */
  static async start(options = {}) {
    const needsRestart = options.genesis || options.snapshotIntervalBytes || options.bridge;
    const cluster = await (needsRestart ? Cluster.create(options) : Cluster.#launch(options));
    if (needsRestart) await cluster.startNodes(cluster.nodes, 90_000);
    cluster.profile = await loadProfile(cluster.profilePath);
    return cluster;
  }

  /**
   * Returns a cluster whose nodes are stopped, so that the caller can edit their files before `startNodes`.
   * @param {ClusterOptions} [options]
   */
  static async create(options = {}) {
    const cluster = await Cluster.#launch(options);
    await cluster.stopSupervisor();
    if (options.genesis) cluster.#resetChain(options.genesis);
    if (options.snapshotIntervalBytes) {
      const line = `snapshot_interval_bytes = ${options.snapshotIntervalBytes}`;
      for (const node of cluster.ledgerNodes)
        replaceInFile(node.config, /^data_dir/m, `${line}\n$&`);
    }
    await cluster.bridge?.moveNodes();
    return cluster;
  }

  static async #launch({
    executorCount,
    replicaCount,
    archiveCount,
    relayCount,
    regions,
    mtu,
    bridge,
  }) {
    const cluster = new Cluster();
    const { LOG_DIRECTORY } = process.env;
    if (LOG_DIRECTORY)
      process.on("exit", () =>
        fs.cpSync(join(cluster.directory, "logs"), LOG_DIRECTORY, { recursive: true }),
      );
    if (mtu) runShell(`ip link set lo mtu ${mtu}`);
    if (bridge) cluster.bridge = new Bridge(cluster, bridge.maxSendBufferBytes);
    const options = Object.entries({
      executors: executorCount,
      replicas: replicaCount,
      archives: archiveCount,
      relays: relayCount,
      regions,
    })
      .filter(([, value]) => value !== undefined)
      .flatMap(([name, value]) => [`--${name}`, value]);
    await cluster.startSupervisor(options);
    return cluster;
  }

  /** Runs `leasehold dev` with `options` on this cluster's directory, and reads its nodes once it is ready. */
  async startSupervisor(options) {
    const logPath = `${this.directory}.log`;
    fs.writeFileSync(logPath, "");
    const child = this.spawnProcess([BINARY, "dev", "--dir", this.directory, ...options], logPath);
    await waitUntil("`leasehold dev` is ready", 120_000, () => {
      const output = fs.readFileSync(logPath, "utf8");
      if (!this.children.has(child)) throw new Error(`\`leasehold dev\` exited: ${output}`);
      return /^ready/m.test(output);
    });
    this.supervisor = child;
    this.nodes = JSON.parse(fs.readFileSync(join(this.directory, "nodes.json"), "utf8"));
    this.voters = this.nodes.filter((node) => node.role === "ledger");
    this.executors = this.nodes.filter((node) => node.role === "executor");
    this.relays = this.nodes.filter((node) => node.role === "relay");
    this.ledgerNodes = this.nodes.filter((node) => !["executor", "relay"].includes(node.role));
    this.replicas = this.ledgerNodes.filter((node) => node.role === "replica");
    this.archives = this.ledgerNodes.filter((node) => node.role === "archive");
    for (const [index, node] of this.nodes.entries()) {
      const peerAddress = toml.parse(fs.readFileSync(node.config, "utf8")).peer_listen;
      node.index = index;
      node.groupId = FIRST_GROUP_ID + index;
      node.clientPort = Number(node.address.split(":")[1]);
      node.peerPort = peerAddress && Number(peerAddress.split(":")[1]);
    }
  }

  async stopSupervisor() {
    this.supervisor.kill("SIGTERM");
    await this.supervisor.exited;
  }

  #resetChain(parameters) {
    for (const [name, value] of Object.entries(parameters)) {
      const pattern = new RegExp(`^${name} = .*`, "m");
      if (!pattern.test(fs.readFileSync(this.genesisPath, "utf8")))
        throw new Error(`genesis.toml has no parameter ${name}`);
      replaceInFile(this.genesisPath, pattern, `${name} = ${value}`);
    }
    for (const node of this.ledgerNodes) fs.rmSync(node.data_dir, { recursive: true });
    for (const name of ["started", "leases"]) {
      fs.rmSync(join(this.directory, name), { recursive: true });
      fs.mkdirSync(join(this.directory, name));
    }
  }

  getNode(node) {
    if (typeof node === "object") return node;
    const result = this.nodes.find(({ name }) => name === node);
    if (!result) throw new Error(`the cluster has no node ${JSON.stringify(node)}`);
    return result;
  }

  /** Makes `executor` listen on, and advertise, the loopback address `host`. */
  setHost(executor, host) {
    executor.host = host;
    executor.address = executor.address.replace(/^[^:]+/, host);
    editToml(
      executor.config,
      (config) => (config.listen = config.advertised_address = executor.address),
    );
  }

  /** Appends the output to `logPath`. The result's `exited` resolves to `[code, signal]`. */
  spawnProcess([program, ...parameters], logPath, options = {}) {
    const descriptor = fs.openSync(logPath, "a");
    const stdio = ["ignore", descriptor, descriptor];
    const child = spawn(program, parameters.map(String), { stdio, ...options });
    fs.closeSync(descriptor);
    this.children.add(child);
    child.exited = once(child, "exit").finally(() => this.children.delete(child));
    return child;
  }

  /** Adds `node.environment` to the environment. `wrapper` is a command that executes its arguments, such as `prlimit`. */
  startNode(nodeOrName, wrapper = []) {
    const node = this.getNode(nodeOrName);
    const namespace = node.namespacePid ? ["nsenter", "-t", node.namespacePid, "-n"] : [];
    const options = { gid: node.groupId, env: { ...process.env, ...node.environment } };
    const child = this.spawnProcess([...namespace, ...wrapper, ...node.command], node.log, options);
    Object.assign(node, { child, pid: child.pid });
    child.exited.then(([code, signal]) => {
      if (child.stopSignal !== "SIGKILL" && !(child.stopSignal && code === 0))
        this.unexpectedExits.push({ name: node.name, code, signal });
      if (child.stopSignal) return;
      log(`${node.name} exited with ${signal ?? code}`);
      this.handleExit?.(node, code, signal);
    });
  }

  async startNodes(nodes = this.nodes, timeoutMs = 60_000) {
    for (const node of nodes) this.startNode(node);
    await this.waitUntilReady(nodes, timeoutMs);
  }

  async waitUntilReady(nodes, timeoutMs = 90_000) {
    for (const node of nodes)
      await waitUntil(`/readyz of ${node.name}`, timeoutMs, () => this.isReady(node));
  }

  async isReady(node) {
    return (await requestJson(`${node.http}/readyz`, 2000)).status === 200;
  }

  isRunning(node) {
    const { child, pid } = this.getNode(node);
    if (child) return this.children.has(child);
    try {
      return !/^State:\s+Z/m.test(fs.readFileSync(`/proc/${pid}/status`, "utf8"));
    } catch {
      return false;
    }
  }

  listExitedNodes() {
    return this.nodes.filter((node) => !this.isRunning(node));
  }

  /** Throws if the process of `node` no longer exists. */
  signalNode(node, signal) {
    process.kill(this.getNode(node).pid, signal);
  }

  /** Waits for the exit. For a node of `startNode`, it returns `[code, signal]`. */
  async stopNode(nodeOrName, signal = "SIGKILL") {
    const node = this.getNode(nodeOrName);
    if (node.child) {
      node.child.stopSignal = signal;
      node.child.kill(signal);
      return node.child.exited;
    }
    if (this.isRunning(node)) this.signalNode(node, signal);
    // The process keeps its ports and locks until the supervisor can reap it.
    await waitUntil(`the exit of ${node.name}`, 60_000, () => !fs.existsSync(`/proc/${node.pid}`));
  }

  async pauseNode(node, durationMs) {
    const { child, pid } = this.getNode(node);
    const sendSignal = (signal) => (child ? child.kill(signal) : process.kill(pid, signal));
    sendSignal("SIGSTOP");
    await sleep(durationMs);
    sendSignal("SIGCONT");
  }

  /** Returns undefined if `node` does not answer within `timeoutMs`. */
  async getStatus(node, timeoutMs = 1000) {
    return (await requestJson(`${node.http}/v1/status`, timeoutMs)).body;
  }

  async describeNodes(nodes = this.ledgerNodes) {
    const describeNode = async (node) => {
      const status = await this.getStatus(node);
      return `${node.name}=${status ? `${status.role}@${status.height}/term ${status.term}` : "silent"}`;
    };
    return (await Promise.all(nodes.map(describeNode))).join(" ");
  }

  /** Returns the leader of the highest term among the voters that answer within `timeoutMs`, or undefined. */
  async findLeader(timeoutMs = 1000) {
    const statuses = await Promise.all(this.voters.map((node) => this.getStatus(node, timeoutMs)));
    const terms = statuses.map((status) => (status?.role === "leader" ? status.term : NaN));
    return this.voters[terms.indexOf(Math.max(...terms.filter(Number.isFinite)))];
  }

  waitForLeader() {
    return waitUntil("a leader", 30_000, () => this.findLeader(300));
  }

  /** Returns the first sample of `leasehold_executor_NAME`. */
  async getMetric(executor, name) {
    const response = await fetch(`${executor.http}/metrics`, { signal: AbortSignal.timeout(3000) });
    const pattern = new RegExp(`^leasehold_executor_${name}(?:\\{.*\\})? (\\S+)`, "m");
    return Number(pattern.exec(await response.text())?.[1]);
  }

  getPeakMebibytes(node) {
    const status = fs.readFileSync(`/proc/${this.getNode(node).pid}/status`, "utf8");
    return Math.round(/VmHWM:\s+(\d+)/.exec(status)[1] / 1024);
  }

  searchLogs(pattern, nodes = this.nodes) {
    return nodes.flatMap((node) =>
      fs
        .readFileSync(node.log, "utf8")
        .split("\n")
        .filter((line) => pattern.test(line))
        .map((line) => `${node.name}: ${line}`),
    );
  }

  getProfilePath(profileName) {
    return join(this.directory, `${profileName}.toml`);
  }

  /** Returns a client with the SDK's `options`, which override the profile `profileName`. */
  connect({ profileName = "client", ...options } = {}) {
    return connect(this.getProfilePath(profileName), options);
  }

  /** As `connect`, and synchronous. Only a cluster of `start` has the `profile` that it uses. */
  createClient(options = {}) {
    return new Client({ ...this.profile, ...options });
  }

  /** Creates a principal with a new key and a profile of the same name, and returns its client. */
  async createPrincipal(name, ...permissions) {
    const keyPath = join(this.directory, "keys", `${name}.key`);
    const publicKey = await this.runCommand("admin", "key", "generate", keyPath);
    await this.runCommand("admin", "principal", "grant", name, ...permissions, "--key", publicKey);
    const profile = fs.readFileSync(this.profilePath, "utf8").replace("client.key", `${name}.key`);
    fs.writeFileSync(this.getProfilePath(name), profile);
    return Object.assign(await this.connect({ profileName: name }), { publicKey });
  }

  #executeCommand(profileName, parameters) {
    const env = { ...process.env, LEASEHOLD_PROFILE: this.getProfilePath(profileName) };
    return runProgram(BINARY, parameters.map(String), { env, maxBuffer: 1 << 28 });
  }

  /** Runs `leasehold`, and returns its standard output. Throws if its exit code is not 0. */
  async runCommand(profileName, ...parameters) {
    return (await this.#executeCommand(profileName, parameters)).stdout.trim();
  }

  /** Runs `leasehold`, and returns `{ exitCode, output }`. After a failure, `output` includes the standard error. */
  tryCommand(profileName, ...parameters) {
    return this.runCommand(profileName, ...parameters).then(
      (output) => ({ exitCode: 0, output }),
      (error) => ({ exitCode: error.code, output: `${error.stdout}${error.stderr}`.trim() }),
    );
  }

  /** Runs `leasehold` with --json, and returns its parsed output, which may be `{ error }`. */
  async runJsonCommand(profileName, ...parameters) {
    const result = this.#executeCommand(profileName, [...parameters, "--json"]);
    const { stdout, stderr } = await result.catch((error) => error);
    try {
      return JSON.parse(stdout);
    } catch {
      return { error: { code: "no_json", message: `${stdout}${stderr}` } };
    }
  }

  #fetchPath(path, token, nodeIndex) {
    const headers = token ? { authorization: `Bearer ${token}` } : {};
    return fetch(this.profile.ledgerUrls[nodeIndex] + path, { headers });
  }

  /** Returns the fields of the response's body, and its `status`. */
  async getJson(path, token, nodeIndex = 0) {
    const response = await this.#fetchPath(path, token, nodeIndex);
    return { status: response.status, ...(await response.json()) };
  }

  /** Calls `handleEvent(name, data)` for each server-sent event, until the stream ends. */
  async openEventStream(path, token, handleEvent) {
    const response = await this.#fetchPath(path, token, 0);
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
}
