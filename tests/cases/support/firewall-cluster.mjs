/** A `leasehold dev` cluster whose nodes run as child processes, in a private network namespace. */
import { execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";
import { promisify } from "node:util";

export const BINARY = path.resolve("target/release/leasehold");
const importSdk = (file) => import(pathToFileURL(path.resolve("clients/typescript/dist", file)));
export const { Transaction } = await importSdk("index.js");
export const { connect } = await importSdk("node.js");
const START_TIME = performance.now();
/** Each node runs with its own group ID, by which nft recognizes its sockets. */
const FIRST_GROUP_ID = 61000;

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
export const getElapsedSeconds = () => (performance.now() - START_TIME) / 1000;
export const log = (...values) =>
  console.log(getElapsedSeconds().toFixed(1).padStart(6), ...values);

/** Runs this script again in new network and mount namespaces, and exits with its status. */
export function enterNamespace() {
  if (process.env.LEASEHOLD_CASE_NAMESPACE) return;
  const command = [
    "-n",
    "-m",
    "sh",
    "-c",
    'ip link set lo up mtu 1500 && exec "$@"',
    "sh",
    ...process.argv,
  ];
  const env = { ...process.env, LEASEHOLD_CASE_NAMESPACE: "1" };
  if (spawnSync("unshare", ["-n", "-m", "true"]).status !== 0) {
    console.log("FAIL: set-up: `unshare -n -m` needs root");
    process.exit(2);
  }
  process.exit(spawnSync("unshare", command, { stdio: "inherit", env }).status ?? 2);
}

/** `runScenario` returns `{ hasPassed, message }`. An exception counts as a failed set-up. */
export async function runCase(runScenario) {
  enterNamespace();
  try {
    const { hasPassed, message } = await runScenario(process.argv.includes("--control"));
    console.log(`${hasPassed ? "PASS" : "FAIL"}: ${message}`);
    process.exit(hasPassed ? 0 : 1);
  } catch (error) {
    console.log(error);
    console.log(`FAIL: set-up: ${error.message}`);
    process.exit(2);
  }
}

export function getOption(name, defaultValue) {
  const index = process.argv.indexOf(`--${name}`);
  if (index < 0) return defaultValue;
  return typeof defaultValue === "number"
    ? Number(process.argv[index + 1])
    : process.argv[index + 1];
}

/** Returns the first truthy result of `check`, or undefined after `timeoutMs`. */
export async function pollUntil(timeoutMs, check) {
  const deadline = performance.now() + timeoutMs;
  while (performance.now() < deadline) {
    const result = await check();
    if (result) return result;
    await sleep(100);
  }
}

export async function waitUntil(description, timeoutMs, check) {
  const result = await pollUntil(timeoutMs, check);
  if (!result) throw new Error(`timeout of ${timeoutMs} ms while waiting for ${description}`);
  return result;
}

/** Returns `{ status, body }`, with status 0 after a timeout or a connection error. */
export async function requestJson(url, timeoutMs = 1000, body = undefined) {
  const post = body && {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs), ...post });
    const text = await response.text();
    return { status: response.status, body: text.startsWith("{") ? JSON.parse(text) : text };
  } catch {
    return { status: 0 };
  }
}

export const runShell = (command) => execFileSync("sh", ["-ec", command]).toString().trim();
export const describeTraffic = () => runShell("tc -s class show dev lo | grep Sent || true");

/** Limits the packets to which an nft rule gives the priority 1:1. */
export function limitMarkedPackets(megabitsPerSecond) {
  runShell(
    `tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate ${megabitsPerSecond}mbit quantum 1500`,
  );
}

export class Cluster {
  children = new Set();

  /** Generates the configuration with `leasehold dev`. No node runs afterwards. */
  static async create({
    executorCount = 1,
    replicaCount = 0,
    snapshotIntervalBytes,
    genesisSettings,
  } = {}) {
    const cluster = new Cluster();
    const directory = (cluster.directory = fs.mkdtempSync(
      path.join(os.tmpdir(), "leasehold-case-"),
    ));
    process.on("exit", () => {
      cluster.children.forEach((child) => child.kill("SIGKILL"));
      if (process.env.LOG_DIRECTORY)
        fs.cpSync(`${directory}/logs`, process.env.LOG_DIRECTORY, { recursive: true });
      spawnSync("sh", ["-c", 'sleep 0.3; rm -rf "$0" 2>/dev/null', directory]);
    });
    for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
    const options = ["--dir", directory, "--executors", executorCount, "--replicas", replicaCount];
    const dev = cluster.spawnProcess([BINARY, "dev", ...options], `${directory}/dev.log`);
    await waitUntil("`leasehold dev`", 60000, () =>
      /^ready/m.test(fs.readFileSync(`${directory}/dev.log`, "utf8")),
    );
    cluster.nodes = JSON.parse(fs.readFileSync(`${directory}/nodes.json`, "utf8"));
    dev.kill("SIGTERM");
    await dev.exited;
    cluster.voters = cluster.nodes.filter((node) => node.role === "ledger");
    cluster.ledgerNodes = cluster.nodes.filter((node) => node.role !== "executor");
    cluster.replicas = cluster.ledgerNodes.slice(5);
    cluster.executors = cluster.nodes.filter((node) => node.role === "executor");
    for (const [index, node] of cluster.nodes.entries()) {
      node.groupId = FIRST_GROUP_ID + index;
      node.clientPort = Number(node.address.split(":")[1]);
      if (node.role === "executor") continue;
      node.peerPort = Number(
        /peer_listen = ".*:(\d+)"/.exec(fs.readFileSync(node.config, "utf8"))[1],
      );
      if (snapshotIntervalBytes) {
        cluster.editConfig(
          node,
          "version = 1\n",
          `version = 1\nsnapshot_interval_bytes = ${snapshotIntervalBytes}\n`,
        );
      }
    }
    if (genesisSettings) {
      for (const [key, value] of Object.entries(genesisSettings)) {
        cluster.editConfig(
          { config: `${directory}/genesis.toml` },
          new RegExp(`^${key} = .*`, "m"),
          `${key} = ${value}`,
        );
      }
      const dataDirectories = cluster.ledgerNodes.map((node) => node.data_dir);
      for (const target of [...dataDirectories, `${directory}/started`, `${directory}/leases`])
        fs.rmSync(target, { recursive: true });
      for (const name of ["started", "leases"]) fs.mkdirSync(`${directory}/${name}`);
    }
    return cluster;
  }

  editConfig(node, pattern, replacement) {
    fs.writeFileSync(
      node.config,
      fs.readFileSync(node.config, "utf8").replace(pattern, replacement),
    );
  }

  spawnProcess([program, ...parameters], logPath, options = {}) {
    const descriptor = fs.openSync(logPath, "a");
    const child = spawn(program, parameters.map(String), {
      stdio: ["ignore", descriptor, descriptor],
      ...options,
    });
    fs.closeSync(descriptor);
    this.children.add(child);
    child.exited = once(child, "exit").finally(() => this.children.delete(child));
    return child;
  }

  startNode(node) {
    const options = { gid: node.groupId, env: { ...process.env, ...node.environment } };
    const child = (node.child = this.spawnProcess(node.command, node.log, options));
    child.exited.then(
      ([code, signal]) => child.isStopping || this.handleExit?.(node, code, signal),
    );
  }

  isRunning(node) {
    return this.children.has(node.child);
  }

  async stopNode(node, signal = "SIGKILL") {
    node.child.isStopping = true;
    node.child.kill(signal);
    await node.child.exited;
  }

  async startAll(nodes = this.nodes) {
    nodes.forEach((node) => this.startNode(node));
    for (const node of nodes)
      await waitUntil(`/readyz of ${node.name}`, 60000, () => this.isReady(node));
  }

  async isReady(node) {
    return (await requestJson(`${node.http}/readyz`, 2000)).status === 200;
  }

  async getStatus(node, timeoutMs = 1000) {
    return (await requestJson(`${node.http}/v1/status`, timeoutMs)).body;
  }

  async describeNodes(nodes = this.ledgerNodes) {
    const statuses = await Promise.all(nodes.map((node) => this.getStatus(node)));
    return statuses
      .map(
        (status, index) =>
          `${nodes[index].name}=${status ? `${status.role}@${status.height}/term ${status.term}` : "silent"}`,
      )
      .join(" ");
  }

  async findLeader() {
    const statuses = await Promise.all(this.voters.map((node) => this.getStatus(node, 300)));
    return this.voters[statuses.findIndex((status) => status?.role === "leader")];
  }

  waitForLeader() {
    return waitUntil("a leader", 30000, () => this.findLeader());
  }

  connectClient(options) {
    return connect(`${this.directory}/client.toml`, options);
  }

  /** Returns `{ exitCode, output }`. */
  async runCommand(profile, ...parameters) {
    try {
      const result = await promisify(execFile)(BINARY, [
        ...parameters,
        "--profile",
        `${this.directory}/${profile}.toml`,
      ]);
      return { exitCode: 0, output: result.stdout.trim() };
    } catch (error) {
      return { exitCode: error.code, output: `${error.stdout}${error.stderr}`.trim() };
    }
  }

  /** Replaces the nft rules. `drop` takes effect in the input hook, so that the sender's TCP sees a loss. */
  setRules(rules) {
    const outputChain = `chain output {\ntype filter hook output priority 0;\n${rules.join("\n").replaceAll(" drop", " meta mark set 7")}\n}`;
    const input = `flush ruleset\ntable inet faults {\n${outputChain}\nchain input {\ntype filter hook input priority 0;\nmeta mark 7 drop\n}\n}\n`;
    execFileSync("nft", ["-f", "-"], { input });
  }

  /** Limits what `node` receives from its peers. It replaces the nft rules. */
  limitDownlink(node, megabitsPerSecond) {
    this.setRules([
      `tcp dport ${node.peerPort} meta priority set 1:1`,
      `meta skgid ${node.groupId} tcp dport { ${this.voters.map((voter) => voter.peerPort)} } ct mark set 1`,
      "ct mark 1 ct direction reply meta priority set 1:1",
    ]);
    limitMarkedPackets(megabitsPerSecond);
  }

  /** Loads `disk-faults.c` into each ledger node. Its control files are in `node.faultDirectory`. */
  enableDiskFaults() {
    const library = `${this.directory}/disk-faults.so`;
    const source = fileURLToPath(new URL("disk-faults.c", import.meta.url));
    execFileSync("gcc", ["-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"]);
    for (const node of this.ledgerNodes) {
      node.faultDirectory = `${this.directory}/faults-${node.name}`;
      fs.mkdirSync(node.faultDirectory);
      node.environment = { LD_PRELOAD: library, DISK_FAULT_DIRECTORY: node.faultDirectory };
    }
  }
}

/** A lossless link whose bandwidth is shared equally by the connections that use it. */
export class Link {
  bitsPerSecond = Infinity;
  #idleTime = 0;

  async transmitBytes(byteCount) {
    const now = performance.now();
    this.#idleTime = Math.max(this.#idleTime, now - 5) + (byteCount * 8000) / this.bitsPerSecond;
    if (this.#idleTime > now + 1) await sleep(this.#idleTime - now);
  }
}

/** Forwards TCP connections to `targetPort`, and returns the proxy's port. Either link may be undefined. */
export async function startProxy(targetPort, linkToTarget, linkToSource) {
  const SLICE_BYTES = 8192;
  const copyBytes = async (input, output, link) => {
    for await (const chunk of input) {
      for (let offset = 0; offset < chunk.length && !output.destroyed; offset += SLICE_BYTES) {
        const slice = chunk.subarray(offset, offset + SLICE_BYTES);
        await link?.transmitBytes(slice.length);
        await new Promise((resolve) => output.write(slice, resolve));
      }
    }
  };
  const server = net.createServer({ noDelay: true }, (source) => {
    const target = net.connect({ port: targetPort, host: "127.0.0.1", noDelay: true });
    const closeSockets = () => [source, target].forEach((socket) => socket.destroy());
    [source, target].forEach((socket) => socket.on("error", closeSockets));
    copyBytes(source, target, linkToTarget).then(closeSockets, closeSockets);
    copyBytes(target, source, linkToSource).then(closeSockets, closeSockets);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}
