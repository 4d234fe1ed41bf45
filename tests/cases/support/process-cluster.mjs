// Starts the nodes of a `leasehold dev` chain as separate processes, with edited configuration files.
import { execFile, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { createRequire } from "node:module";
import net from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

const importFile = (path) => import(pathToFileURL(resolve(path)));
export const { Transaction } = await importFile("clients/typescript/dist/index.js");
export const { connect } = await importFile("clients/typescript/dist/node.js");
const toml = createRequire(resolve("package.json"))("smol-toml");
export const BINARY = resolve("target/release/leasehold");
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
export const TIMEOUT = Symbol("timeout");

/** Resolves to `TIMEOUT` if `promise` does not settle within `ms`. */
export function withTimeout(promise, ms) {
  let timer;
  const timeout = new Promise((done) => (timer = setTimeout(done, ms, TIMEOUT)));
  return Promise.race([promise, timeout]).finally(() => clearTimeout(timer));
}

export async function waitUntil(description, timeoutMs, check, periodMs = 50) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(periodMs)) {
    const result = await Promise.resolve()
      .then(check)
      .catch(() => false);
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
}

/** Runs this script again in a new network namespace, and exits with its status. */
export function enterNamespace() {
  if (process.env.IN_NAMESPACE) return;
  const command = ["-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", ...process.argv];
  process.exit(
    spawnSync("unshare", command, { stdio: "inherit", env: { ...process.env, IN_NAMESPACE: "1" } })
      .status ?? 2,
  );
}

export function editToml(path, edit) {
  const value = toml.parse(fs.readFileSync(path, "utf8"));
  edit(value);
  fs.writeFileSync(path, toml.stringify(value));
}

export class Cluster {
  children = new Set();
  unexpectedExits = [];

  /** Writes the files of a chain, and starts no node. */
  static async create(executorCount, devArguments = []) {
    const cluster = new Cluster();
    const root = fs.mkdtempSync(join(tmpdir(), "leasehold-case-"));
    process.on("exit", () => {
      cluster.children.forEach((child) => child.kill("SIGKILL"));
      if (process.env.KEEP_DIRECTORY) console.error(`kept ${root}`);
      else fs.rmSync(root, { recursive: true, force: true, maxRetries: 10 });
    });
    for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
    for (let attempt = 0; !cluster.nodes; attempt++) {
      if (attempt === 5) throw new Error("`leasehold dev` failed 5 times");
      cluster.directory = join(root, `chain-${attempt}`);
      const log = join(root, `dev-${attempt}.log`);
      const basePort = 10000 + 100 * Math.floor(Math.random() * 200);
      const options = [
        "--dir",
        cluster.directory,
        "--executors",
        executorCount,
        "--base-port",
        basePort,
      ];
      const dev = cluster.spawnProcess([BINARY, "dev", ...options, ...devArguments], log);
      const findVerdict = () => /^(ready|error).*/m.exec(fs.readFileSync(log, "utf8"))?.[0];
      if ((await waitUntil("leasehold dev", 60000, findVerdict)).startsWith("ready")) {
        cluster.nodes = JSON.parse(fs.readFileSync(join(cluster.directory, "nodes.json"), "utf8"));
      }
      dev.kill("SIGTERM");
      await dev.exited;
    }
    cluster.voters = cluster.nodes.filter((node) => node.role === "ledger");
    cluster.executors = cluster.nodes.filter((node) => node.role === "executor");
    cluster.profile = join(cluster.directory, "client.toml");
    cluster.genesis = join(cluster.directory, "genesis.toml");
    // The chain starts again from its genesis, which the caller may edit.
    const paths = ["started", "leases"].map((name) => join(cluster.directory, name));
    for (const path of [...paths, ...cluster.voters.map((node) => node.data_dir)]) {
      fs.rmSync(path, { recursive: true, force: true });
    }
    return cluster;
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

  spawnProcess([program, ...args], logPath, options = {}) {
    const log = fs.openSync(logPath, "a");
    const child = spawn(program, args.map(String), { stdio: ["ignore", log, log], ...options });
    fs.closeSync(log);
    this.children.add(child);
    child.exited = once(child, "exit").finally(() => this.children.delete(child));
    return child;
  }

  spawnNode(node) {
    const child = (node.child = this.spawnProcess(node.command, node.log, node.spawnOptions));
    child.exited.then(([code, signal]) => {
      const isExpected = child.stopSignal === "SIGKILL" || (child.stopSignal && code === 0);
      if (!isExpected) this.unexpectedExits.push({ name: node.name, code, signal });
    });
  }

  async startNodes(nodes = this.nodes) {
    nodes.forEach((node) => this.spawnNode(node));
    for (const { name, http } of nodes) {
      const isReady = async () =>
        (await fetch(`${http}/readyz`, { signal: AbortSignal.timeout(3000) })).ok;
      await waitUntil(`/readyz of ${name}`, 60000, isReady);
    }
  }

  stopNode(node, signal) {
    node.child.stopSignal = signal;
    node.child.kill(signal);
    return node.child.exited;
  }

  async pauseNode({ child }, ms) {
    child.kill("SIGSTOP");
    await sleep(ms);
    child.kill("SIGCONT");
  }

  findNode(name) {
    return this.nodes.find((node) => node.name === name);
  }

  async findLeader() {
    const getStatus = ({ http }) =>
      fetch(`${http}/v1/status`, { signal: AbortSignal.timeout(1000) })
        .then((it) => it.json())
        .catch(() => null);
    return this.voters[
      (await Promise.all(this.voters.map(getStatus))).findIndex((it) => it?.role === "leader")
    ];
  }

  async getMetric(node, name) {
    const text = await (
      await fetch(`${node.http}/metrics`, { signal: AbortSignal.timeout(3000) })
    ).text();
    return Number(
      new RegExp(`^leasehold_executor_${name}(?:\\{.*\\})? (\\S+)`, "m").exec(text)?.[1],
    );
  }

  async runCommand(profile, ...args) {
    const options = ["--profile", join(this.directory, `${profile}.toml`)];
    return (await promisify(execFile)(BINARY, [...args.map(String), ...options])).stdout;
  }

  searchLogs(pattern, nodes = this.nodes) {
    const readLines = (node) => fs.readFileSync(node.log, "utf8").split("\n");
    return nodes.flatMap((node) =>
      readLines(node)
        .filter((it) => pattern.test(it))
        .map((it) => `${node.name}: ${it}`),
    );
  }

  /** Routes the executor's links to the voters through proxies that follow the returned settings. */
  async addLedgerProxies(executor, proxyHost) {
    const link = createLink();
    let voters;
    editToml(executor.config, (config) => (voters = config.voters));
    const addresses = await Promise.all(
      voters.map((address) => startProxy(address, link, proxyHost)),
    );
    editToml(executor.config, (config) => (config.voters = addresses));
    return link;
  }
}

export function createLink() {
  return {
    isCut: false,
    downBytesPerS: Infinity,
    upBytesPerS: Infinity,
    delayMs: 0,
    downBytes: 0,
    upBytes: 0,
  };
}

async function forwardBytes(source, target, link, direction) {
  let [delivery, idleTime] = [Promise.resolve(), 0];
  try {
    for await (let chunk of source) {
      while (chunk.length > 0) {
        while (link.isCut) await sleep(10);
        const rate = link[`${direction}BytesPerS`];
        const part = chunk.subarray(0, Math.min(chunk.length, Math.ceil(rate / 100)));
        chunk = chunk.subarray(part.length);
        if (rate !== Infinity)
          await sleep(
            (idleTime = Math.max(idleTime, Date.now() - 20) + (1000 * part.length) / rate) -
              Date.now(),
          );
        link[`${direction}Bytes`] += part.length;
        const dueTime = Date.now() + link.delayMs;
        delivery = delivery.then(async () => {
          if (dueTime > Date.now()) await sleep(dueTime - Date.now());
          target.write(part);
        });
      }
    }
  } catch {
    // A reset is forwarded as a close.
  }
  await delivery;
  target.end();
}

/** Returns the proxy's address. */
export async function startProxy(address, link, proxyHost = "127.0.0.1") {
  const [host, port] = address.split(":");
  const server = net.createServer({ noDelay: true }, async (inbound) => {
    inbound.on("error", () => {});
    // The TCP handshake takes one round trip.
    if (link.delayMs > 0) await sleep(2 * link.delayMs);
    const outbound = net.connect({ host, port: Number(port), noDelay: true }).on("error", () => {});
    forwardBytes(inbound, outbound, link, "up");
    forwardBytes(outbound, inbound, link, "down");
  });
  await once(server.listen(0, proxyHost), "listening");
  return `${proxyHost}:${server.address().port}`;
}

/** Runs `runCase(isControl)`, which returns `{ hasPassed, message }`, and exits with its status. */
export async function runMain(runCase) {
  process.on("unhandledRejection", () => {});
  try {
    const { hasPassed, message } = await runCase(process.argv.includes("--control"));
    console.log(`${hasPassed ? "PASS" : "FAIL"}: ${message}`);
    process.exit(hasPassed ? 0 : 1);
  } catch (error) {
    console.log(`SET-UP ERROR: ${error.stack}`);
    process.exit(2);
  }
}
