/** The nodes of a `leasehold dev` cluster, restarted with a proxy on every link between them. */
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { closeSync, existsSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { parse, stringify } from "smol-toml";
import { IMPAIRED_ROUTES } from "./routes.js";
import { fetchJson, waitUntil } from "./support.js";

const SET_ASIDE_NAMES = ["damaged", "cut-tail"];
const STOP_TIMEOUT_MS = 90000;

/** `fs.cp` takes several turns of the busy event loop per file, which prolonged faults by a minute. */
async function replaceDirectory(path, sourcePath) {
  await promisify(execFile)("rm", ["-rf", path]);
  if (sourcePath) await promisify(execFile)("cp", ["-a", sourcePath, path]);
}

export class Cluster {
  /** The routes on which `setRouteImpaired` acts. */
  impairedRoutes = IMPAIRED_ROUTES;
  #children = new Set();
  #activeImpairments = new Set();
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
    const options = ["--dir", this.directory, "--executors", executorCount, "--replicas", 1];
    const dev = this.spawnProcess([this.binary, "dev", ...options, "--base-port", basePort], log);
    const findVerdict = () => /^(ready|error).*/m.exec(readFileSync(log, "utf8"))?.[0];
    const verdict = await waitUntil("`leasehold dev`", 60000, findVerdict);
    if (verdict.startsWith("ready")) return dev;
    if (!verdict.includes("in use")) throw new Error(verdict);
    await dev.exited;
    return this.#startDevCommand(executorCount);
  }

  /** With `hasPeerLinks`, the executors advertise proxies, which then also carry the background load. */
  async start(executorCount, snapshotIntervalBytes, hasPeerLinks) {
    this.hasPeerLinks = hasPeerLinks;
    const dev = await this.#startDevCommand(executorCount);
    this.nodes = JSON.parse(readFileSync(`${this.directory}/nodes.json`, "utf8"));
    this.voters = this.nodes.filter((node) => node.role === "ledger");
    this.ledgerNodes = this.nodes.filter((node) => node.role !== "executor");
    this.executors = this.nodes.filter((node) => node.role === "executor");
    dev.kill("SIGTERM");
    await dev.exited;
    await this.#configureNodes(snapshotIntervalBytes);
    await Promise.all(this.voters.map((node) => this.saveDisk(node)));
    this.nodes.forEach((node) => this.startNode(node));
    await this.waitUntilReady(this.nodes);
  }

  /** Gives each executor its own loopback address, by which a proxy recognizes its connections. */
  #addPeerLinks(configs, assigners) {
    const getHost = (executor) => `127.0.0.${2 + this.executors.indexOf(executor)}`;
    for (const target of this.executors) {
      const config = configs[this.nodes.indexOf(target)];
      const address = target.address.replace("127.0.0.1", getHost(target));
      config.listen = target.address = address;
      const linkIndexBySource = {};
      for (const source of this.executors) {
        linkIndexBySource[getHost(source)] = this.#links.length;
        this.#links.push({ source: source.name, target: target.name, address });
        assigners.push(() => {});
      }
      this.#links.push({ route: "advertised", target: target.name, address, linkIndexBySource });
      assigners.push((proxy) => (config.advertised_address = target.advertisedAddress = proxy));
    }
  }

  async #configureNodes(snapshotIntervalBytes) {
    const configs = this.nodes.map((node) => parse(readFileSync(node.config, "utf8")));
    const assigners = [];
    if (this.hasPeerLinks) this.#addPeerLinks(configs, assigners);
    for (const [nodeIndex, source] of this.nodes.entries()) {
      if (source.role !== "executor") {
        configs[nodeIndex].snapshot_interval_bytes = snapshotIntervalBytes;
      } else {
        source.proxyAddresses = {};
        for (const route of ["default", ...IMPAIRED_ROUTES]) {
          this.#links.push({ route, target: source.name, address: source.address });
          assigners.push((proxyAddress) => (source.proxyAddresses[route] = proxyAddress));
        }
      }
      for (const addresses of [configs[nodeIndex].peers ?? [], configs[nodeIndex].voters]) {
        for (const [index, address] of addresses.entries()) {
          if (this.ledgerNodes[index] === source) continue;
          this.#links.push({ source: source.name, target: this.ledgerNodes[index].name, address });
          assigners.push((proxyAddress) => (addresses[index] = proxyAddress));
        }
      }
    }
    this.#proxy = new Worker(new URL("proxy.js", import.meta.url), { workerData: this.#links });
    const [proxyAddresses] = await once(this.#proxy, "message");
    proxyAddresses.forEach((address, index) => assigners[index](address));
    this.nodes.forEach((node, index) => writeFileSync(node.config, stringify(configs[index])));
  }

  /** Routes a recorded client's connection through the executor's proxy. The load bypasses it. */
  getProxyUrl(url, route) {
    const { host } = new URL(url);
    const executor = this.executors.find(
      (node) => (node.advertisedAddress ?? node.address) === host,
    );
    return executor ? url.replace(host, executor.proxyAddresses[route]) : url;
  }

  wrapLoadCommand(command) {
    return command;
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

  /** Returns the exit code, which is null for a process that was killed. */
  async stopNode(node, signal) {
    node.isStopping = true;
    node.child.kill(signal);
    const timer = setTimeout(() => node.child.kill("SIGKILL"), STOP_TIMEOUT_MS);
    const [exitCode] = await node.child.exited;
    clearTimeout(timer);
    return exitCode;
  }

  /** Copies the data directory of a stopped node, for a later `replaceDisk`. */
  async saveDisk(node) {
    await replaceDirectory(`${node.data_dir}.old`, node.data_dir);
  }

  /** `disk` is "empty", "old", or "no_store" for one that has lost only the record store. */
  async replaceDisk(node, disk) {
    if (disk === "no_store") {
      const names = (await readdir(node.data_dir)).filter((name) => name.startsWith("store-"));
      for (const name of names) await replaceDirectory(`${node.data_dir}/${name}`);
    } else {
      await replaceDirectory(node.data_dir, disk === "old" && `${node.data_dir}.old`);
    }
  }

  /** Inverts one bit of the newest file that ends with `suffix`, or of the log if there is no such file. */
  async corruptFile(node, suffix, random) {
    const names = (await readdir(node.data_dir)).sort();
    const findNewest = (suffix) => names.findLast((name) => name.endsWith(suffix));
    const file = findNewest(suffix) ?? findNewest("log");
    const bytes = await readFile(`${node.data_dir}/${file}`);
    const offset = random.drawInteger(bytes.length);
    bytes[offset] ^= 1 << random.drawInteger(8);
    await writeFile(`${node.data_dir}/${file}`, bytes);
    for (const name of SET_ASIDE_NAMES) await rm(`${node.data_dir}/${name}`, { force: true });
    const syncedOffset = await this.#readSyncedOffset(node, file);
    return { file, offset, fileBytes: bytes.length, syncedOffset };
  }

  /** Returns the offset of the record in `file` that `sync-mark` names. Old binaries write no mark. */
  async #readSyncedOffset(node, file) {
    const path = `${node.data_dir}/sync-mark`;
    const mark = existsSync(path) ? await readFile(path) : [];
    if (mark.length === 0) return undefined;
    // The fields follow the magic, the format version and the chain id.
    const [segmentNumber, offset] = [20, 28].map((start) => mark.readBigUInt64LE(start));
    const segmentFile = `${String(segmentNumber).padStart(16, "0")}.log`;
    return file === segmentFile ? Number(offset) : undefined;
  }

  /** Waits for the removal of `quarantine/`, and returns the names of the files that were set aside. */
  async listSetAsideFiles(node) {
    const hasRecovered = async () => !(await readdir(node.data_dir)).includes("quarantine");
    await waitUntil(`the end of the quarantine of ${node.name}`, 60000, hasRecovered);
    return (await readdir(node.data_dir)).filter((name) => SET_ASIDE_NAMES.includes(name));
  }

  /** Cuts `nodes` from the voters, or heals them. Executors and clients still reach a cut voter. */
  setIsolated(nodes, isIsolated) {
    nodes.forEach((node) => (node.isIsolated = isIsolated));
    this.updateLinks();
  }

  /** Cuts `executor` from the voters with the names `voterNames`, and heals its other links. */
  setCutVoters(executor, voterNames) {
    executor.cutVoterNames = voterNames;
    this.updateLinks();
  }

  setCutFromClients(executor, isCut) {
    executor.isCutFromClients = isCut;
    this.updateLinks();
  }

  /** Congests the links between `executor` and the voters, or heals them. */
  setCongested(executor, isCongested) {
    executor.isCongested = isCongested;
    this.updateLinks();
  }

  setCutFromExecutors(executor, isCut) {
    executor.isCutFromExecutors = isCut;
    this.updateLinks();
  }

  /** Drops the `inbound` or the `outbound` bytes of `executor`, or heals it without a `direction`. */
  setOneWayCut(executor, direction) {
    executor.cutDirection = direction;
    this.updateLinks();
  }

  setRouteImpaired(route, isImpaired) {
    if (isImpaired) this.#activeImpairments.add(route);
    else this.#activeImpairments.delete(route);
    this.updateLinks();
  }

  updateLinks() {
    const getNode = (name) => this.nodes.find((node) => node.name === name);
    const isCut = (link) => {
      const [source, target] = [getNode(link.source), getNode(link.target)];
      if (!source) return link.route !== "advertised" && target.isCutFromClients;
      if (target.role === "executor") return source.isCutFromExecutors || target.isCutFromExecutors;
      if (source.role !== "executor") return source.isIsolated || target.isIsolated;
      return source.isIsolated || source.cutVoterNames?.includes(target.name);
    };
    const getImpairment = ({ route, source, target }) => {
      if (getNode(source)?.isCongested && getNode(target).role === "ledger") return "congested";
      return this.#activeImpairments.has(route) ? route : undefined;
    };
    const getOneWayCut = ({ route, source, target }) => {
      const executor = [source, target].map(getNode).find((node) => node?.cutDirection);
      if (!executor || route === "advertised") return undefined;
      const isToTarget = (executor.name === target) === (executor.cutDirection === "inbound");
      return isToTarget ? "cut_to_target" : "cut_to_source";
    };
    const getCondition = (link) =>
      isCut(link) ? "cut" : (getOneWayCut(link) ?? getImpairment(link));
    this.#proxy.postMessage(this.#links.map(getCondition));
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

  async findLeader(timeoutMs) {
    const getStatus = ({ http }) => fetchJson(`${http}/v1/status`, timeoutMs);
    const statuses = await Promise.all(this.voters.map(getStatus));
    return this.voters[statuses.findIndex((status) => status?.role === "leader")];
  }

  async stop() {
    this.nodes?.forEach((node) => (node.isStopping = true));
    const children = [...this.#children];
    children.forEach((child) => child.kill("SIGKILL"));
    await Promise.all([...children.map((child) => child.exited), this.#proxy?.terminate()]);
  }
}
