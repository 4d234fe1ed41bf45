/** The nodes that `leasehold init` generates, with TLS, in three zones, and each on its own host. */
import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { promisify } from "node:util";
import { parse, stringify } from "smol-toml";
import { Cluster } from "./cluster.js";
import { COLD_PREFIX, encodeImport } from "./cold-records.js";
import { CLIENT_HOST, createNetwork, dropPackets, getHostAddress, wrapCommand } from "./network.js";
import { KEY_PREFIX } from "./table.js";

export const ZONES = ["a", "b", "c"];
const HTTP_PORTS = { executor: 7600, relay: 7150 };
const LEDGER_HTTP_PORT = 7100;
/** Full blocks take 8 MB/s, so this keeps half a minute of them. */
const MAX_BLOCK_BYTES = 256 << 20;

const isLedgerNode = ({ role }) => ["ledger", "replica", "archive"].includes(role);

/** Deals each role to the zones in turn. Zones `a` and `b` get two voters, an archive and a relay each. */
function listNodes(executorCount) {
  const counts = { ledger: 5, replica: 1, archive: 2, relay: 2, executor: executorCount };
  const nodes = Object.entries(counts).flatMap(([role, length]) =>
    Array.from({ length }, (_, index) => ({
      ...{ role, number: index + 1, name: `${role}-${index + 1}` },
      zone: ZONES[(role === "replica" ? 2 : index) % ZONES.length],
    })),
  );
  return nodes.map((node, index) => ({ ...node, ip: getHostAddress(index) }));
}

function buildHostList(nodes) {
  const listHosts = (role, describeNode) =>
    nodes.filter((node) => node.role === role).map((n) => ({ host: n.ip, ...describeNode(n) }));
  return {
    ...{ version: 1, import: "records.import" },
    voters: listHosts("ledger", ({ zone }) => ({ zone })),
    replica: listHosts("replica", ({ number, zone }) => ({ number, zone })),
    archive: listHosts("archive", ({ number, zone }) => ({ number, zone })),
    relay: listHosts("relay", ({ number }) => ({ number })),
    executor: listHosts("executor", ({ name, zone }) => ({ name, zone, cores: 1 })),
    application: [
      { name: "audit", prefixes: [KEY_PREFIX, COLD_PREFIX] },
      { name: "client", prefixes: [""] },
    ],
  };
}

/** Runs `leasehold init` in `directory`, and returns the path of the certificate authority. */
export async function generateDeployment(binary, directory, executorCount) {
  writeFileSync(`${directory}/records.import`, encodeImport());
  writeFileSync(`${directory}/hosts.toml`, stringify(buildHostList(listNodes(executorCount))));
  await promisify(execFile)(binary, ["init"], { cwd: directory });
  return `${directory}/deployment/profiles/admin/ca.pem`;
}

/** Whether a fault of `node` drops the packets between it and `peer`, in both directions. */
function isCutFrom(node, peer) {
  if (node.island) return !node.island.includes(peer);
  if (peer === CLIENT_HOST) return node.isCutFromClients;
  if (peer.role === "executor") return node.isCutFromExecutors;
  return isLedgerNode(peer) && (node.isIsolated || node.cutVoterNames?.includes(peer.name));
}

export class Deployment extends Cluster {
  impairedRoutes = [];
  hasPeerLinks = true;
  /** The binary of the operator's commands, which an upgrade replaces. Clients keep `binary`. */
  operatorBinary = this.binary;
  #loadHost;
  #snapshotIntervalBytes;
  #dropsAllDatagrams = false;

  async start(executorCount, snapshotIntervalBytes) {
    this.#snapshotIntervalBytes = snapshotIntervalBytes;
    this.nodes = listNodes(executorCount);
    const listRole = (role) => this.nodes.filter((node) => node.role === role);
    [this.voters, this.executors] = [listRole("ledger"), listRole("executor")];
    [this.archives, this.relays] = [listRole("archive"), listRole("relay")];
    this.ledgerNodes = this.nodes.filter(isLedgerNode);
    this.#loadHost = { name: "load", role: "load", ip: getHostAddress(this.nodes.length) };
    createNetwork([...this.nodes, this.#loadHost]);
    mkdirSync(`${this.directory}/logs`);
    await this.installAll();
    // Each ledger node needs an old disk for the faults that return one.
    for (const node of this.ledgerNodes) {
      await this.stopNode(node, "SIGTERM");
      await this.saveDisk(node);
      this.startNode(node);
      await this.waitUntilReady([node]);
    }
  }

  /** Does what `manage install` and `manage wait` do for all nodes, which must be stopped. */
  async installAll() {
    for (const name of ["admin", "client"]) {
      const path = `${this.directory}/deployment/profiles/${name}`;
      const profile = parse(readFileSync(`${path}/profile.toml`, "utf8"));
      const paths = { key: `${path}/${profile.key}`, ca: `${path}/${profile.ca}` };
      writeFileSync(`${this.directory}/${name}.toml`, stringify({ ...profile, ...paths }));
    }
    for (const node of this.nodes) {
      this.installNode(node, this.operatorBinary);
      this.startNode(node);
    }
    await this.waitUntilReady(this.nodes);
  }

  /** Makes the next start of `node` use `binary`, with its files below this cluster's directory. */
  installNode(node, binary) {
    const path = `${this.directory}/deployment/nodes/${node.name}`;
    const text = readFileSync(`${path}/node.toml`, "utf8");
    const config = parse(text.replaceAll("/var/lib/leasehold", `${this.directory}/data`));
    if (isLedgerNode(node)) config.snapshot_interval_bytes = this.#snapshotIntervalBytes;
    if (node.role === "archive") config.max_block_bytes = MAX_BLOCK_BYTES;
    if (config.lease_file) mkdirSync(config.lease_file.replace(/[^/]*$/, ""), { recursive: true });
    writeFileSync(`${path}/local.toml`, stringify(config));
    const command = [binary, isLedgerNode(node) ? "ledger" : node.role];
    Object.assign(node, {
      ...{ binary, data_dir: config.data_dir, log: `${this.directory}/logs/${node.name}.log` },
      command: wrapCommand(node.name, [...command, "--config", `${path}/local.toml`]),
      http: `https://${node.ip}:${HTTP_PORTS[node.role] ?? LEDGER_HTTP_PORT}`,
    });
  }

  /** Runs a command as the administrator, and returns `{ exitCode, output }`. */
  runOperatorCommand(...args) {
    const env = { ...process.env, LEASEHOLD_PROFILE: `${this.directory}/admin.toml` };
    return new Promise((resolve) =>
      execFile(this.operatorBinary, args, { cwd: this.directory, env }, (error, stdout, stderr) =>
        resolve({ exitCode: error ? (error.code ?? -1) : 0, output: stdout + stderr }),
      ),
    );
  }

  async runRequiredCommand(...args) {
    const { exitCode, output } = await this.runOperatorCommand(...args);
    if (exitCode !== 0) throw new Error(`"${args.join(" ")}" exited with ${exitCode}: ${output}`);
    return output;
  }

  waitUntilSafe({ name }) {
    return this.runRequiredCommand("status", "--wait-until-safe", name, "--timeout", "120s");
  }

  wrapLoadCommand(command) {
    return wrapCommand(this.#loadHost.name, command);
  }

  getProxyUrl(url) {
    return url;
  }

  /** Cuts `nodes` from every other host, or heals them. They still reach each other. */
  setDisconnected(nodes, isDisconnected) {
    nodes.forEach((node) => (node.island = isDisconnected ? nodes : undefined));
    this.updateLinks();
  }

  setDatagramsDropped(dropsAllDatagrams) {
    this.#dropsAllDatagrams = dropsAllDatagrams;
    this.updateLinks();
  }

  updateLinks() {
    const hosts = [...this.nodes, this.#loadHost, CLIENT_HOST];
    const isDropped = ([source, target]) =>
      isCutFrom(source, target) ||
      isCutFrom(target, source) ||
      source.cutDirection === "outbound" ||
      target.cutDirection === "inbound";
    const pairs = hosts.flatMap((source) => hosts.map((target) => [source, target]));
    dropPackets(pairs.filter(isDropped), this.#dropsAllDatagrams);
  }
}
