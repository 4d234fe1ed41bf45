/** The nodes of a `leasehold dev` cluster, restarted with a proxy on every link between them. */
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { closeSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { cp, rm } from "node:fs/promises";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { parse, stringify } from "smol-toml";
import { fetchJson, waitUntil } from "./support.js";

export class Cluster {
  #children = new Set();
  #links = [];
  #proxy;

  constructor(binary, directory, recordEvent) {
    Object.assign(this, { binary, directory, recordEvent });
    process.on("exit", () => this.#children.forEach((child) => child.kill("SIGKILL")));
  }

  /** Draws another port range if `leasehold dev` finds a port in use. */
  async #startDevCommand(executorCount) {
    const basePort = 10000 + 100 * randomInt(200); // Below the ephemeral ports.
    const log = `${this.directory}/dev-${basePort}.log`;
    const options = ["--dir", this.directory, "--executors", executorCount];
    const dev = this.spawnProcess([this.binary, "dev", ...options, "--base-port", basePort], log);
    const findVerdict = () => /^(ready|error).*/m.exec(readFileSync(log, "utf8"))?.[0];
    const verdict = await waitUntil("`leasehold dev`", 60000, findVerdict);
    if (verdict.startsWith("ready")) return dev;
    if (!verdict.includes("in use")) throw new Error(verdict);
    await dev.exited;
    return this.#startDevCommand(executorCount);
  }

  async start(executorCount) {
    const dev = await this.#startDevCommand(executorCount);
    this.nodes = JSON.parse(readFileSync(`${this.directory}/nodes.json`, "utf8"));
    this.voters = this.nodes.filter((node) => node.role === "ledger");
    this.executors = this.nodes.filter((node) => node.role === "executor");
    dev.kill("SIGTERM");
    await dev.exited;
    await this.#insertProxies();
    await Promise.all(this.voters.map((node) => this.saveDisk(node)));
    this.nodes.forEach((node) => this.startNode(node));
    await this.waitUntilReady(this.nodes);
  }

  async #insertProxies() {
    const configs = this.nodes.map((node) => parse(readFileSync(node.config, "utf8")));
    const assigners = [];
    for (const [nodeIndex, source] of this.nodes.entries()) {
      for (const addresses of [configs[nodeIndex].peers ?? [], configs[nodeIndex].voters]) {
        for (const [index, address] of addresses.entries()) {
          if (this.voters[index] === source) continue;
          this.#links.push({ source: source.name, target: this.voters[index].name, address });
          assigners.push((proxyAddress) => (addresses[index] = proxyAddress));
        }
      }
    }
    this.#proxy = new Worker(new URL("proxy.js", import.meta.url), { workerData: this.#links });
    const [proxyAddresses] = await once(this.#proxy, "message");
    proxyAddresses.forEach((address, index) => assigners[index](address));
    this.nodes.forEach((node, index) => writeFileSync(node.config, stringify(configs[index])));
  }

  spawnProcess([program, ...args], logPath) {
    const log = openSync(logPath, "a");
    const child = spawn(program, args.map(String), { stdio: ["ignore", log, log] });
    closeSync(log);
    this.#children.add(child);
    child.exited = once(child, "exit").finally(() => this.#children.delete(child));
    return child;
  }

  async runCommand(...args) {
    return (await promisify(execFile)(this.binary, args)).stdout.trim();
  }

  startNode(node) {
    node.isStopping = false;
    node.child = this.spawnProcess(node.command, node.log);
    node.child.exited.then(([code, signal]) => {
      if (!node.isStopping) this.recordEvent("failure", { exited: node.name, code, signal });
    });
  }

  async stopNode(node, signal) {
    node.isStopping = true;
    node.child.kill(signal);
    await node.child.exited;
  }

  /** Copies the data directory of a stopped node, for a later `replaceDisk`. */
  async saveDisk(node) {
    await rm(`${node.data_dir}.old`, { recursive: true, force: true });
    await cp(node.data_dir, `${node.data_dir}.old`, { recursive: true });
  }

  async replaceDisk(node, disk) {
    await rm(node.data_dir, { recursive: true });
    if (disk === "old") await cp(`${node.data_dir}.old`, node.data_dir, { recursive: true });
  }

  /** Cuts `nodes` from the voters, or heals them. Executors and clients still reach a cut voter. */
  setIsolated(nodes, isIsolated) {
    nodes.forEach((node) => (node.isIsolated = isIsolated));
    const getNode = (name) => this.nodes.find((node) => node.name === name);
    const isCut = ({ source, target }) =>
      getNode(source).isIsolated ||
      (getNode(source).role === "ledger" && getNode(target).isIsolated);
    this.#proxy.postMessage(this.#links.flatMap((link, index) => (isCut(link) ? [index] : [])));
  }

  async waitUntilReady(nodes) {
    for (const { name, http } of nodes) {
      await waitUntil(`/readyz of ${name}`, 120000, async () => {
        const response = await fetch(`${http}/readyz`, { signal: AbortSignal.timeout(6000) });
        await response.text();
        return response.ok;
      });
    }
  }

  findLeader() {
    return waitUntil("a leader", 60000, async () => {
      const statuses = await Promise.all(this.voters.map((v) => fetchJson(`${v.http}/v1/status`)));
      return this.voters[statuses.findIndex((status) => status?.role === "leader")];
    });
  }

  async stop() {
    this.nodes?.forEach((node) => (node.isStopping = true));
    const children = [...this.#children];
    children.forEach((child) => child.kill("SIGKILL"));
    await Promise.all([...children.map((child) => child.exited), this.#proxy?.terminate()]);
  }
}
