/**
 * A cluster of unmodified processes, each in its own network namespace behind one bridge, so that
 * nft and tc act on real packets. Needs root, iproute2, nftables and util-linux.
 * Importing this module restarts the script in new network and PID namespaces.
 */
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import {
  closeSync,
  mkdirSync,
  mkdtempSync,
  openSync,
  readFileSync,
  readlinkSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { pathToFileURL } from "node:url";

if (!process.env.IS_IN_TEST_NAMESPACE) {
  const options = ["-n", "-p", "-f", "--mount-proc", "--kill-child"];
  if (spawnSync("unshare", [...options, "true"]).status !== 0) {
    console.log("SETUP FAILED: unshare cannot create namespaces");
    process.exit(2);
  }
  const command = [
    "--pdeathsig",
    "KILL",
    "unshare",
    ...options,
    process.execPath,
    ...process.argv.slice(1),
  ];
  const env = { ...process.env, IS_IN_TEST_NAMESPACE: "1" };
  process.exit(spawnSync("setpriv", command, { stdio: "inherit", env }).status ?? 2);
}
process.on("uncaughtException", (error) => {
  console.log("SETUP FAILED:", error);
  process.exit(2);
});

const importSdk = (file) => import(pathToFileURL(resolve("clients/typescript/dist", file)));
export const { Client, Transaction } = await importSdk("index.js");
const { loadProfile } = await importSdk("node.js");
const WebSocket = createRequire(resolve("clients/typescript/dist/node.js"))("ws");
export const BINARY = resolve("target/release/leasehold");
const CLIENT_HOST_COUNT = 8;

export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
export const getTime = () => performance.now() / 1000;
export const printLine = (...parts) => console.log(getTime().toFixed(2).padStart(7), ...parts);
export const hasFlag = (name) => process.argv.includes(`--${name}`);
export function getOption(name, defaultValue) {
  if (!hasFlag(name)) return defaultValue;
  const text = process.argv[process.argv.indexOf(`--${name}`) + 1];
  return typeof defaultValue === "number" ? Number(text) : text;
}
export function reportVerdict(hasPassed, message) {
  console.log(`${hasPassed ? "PASS" : "FAIL"}: ${message}`);
  process.exit(hasPassed ? 0 : 1);
}
export async function waitUntil(description, timeoutMs, getResult) {
  for (
    const deadline = performance.now() + timeoutMs;
    performance.now() < deadline;
    await sleep(50)
  ) {
    const result = await Promise.resolve()
      .then(getResult)
      .catch(() => undefined);
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
}
export async function fetchJson(url, timeoutMs = 1000) {
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs) });
    const body = await response.json();
    return response.ok ? body : undefined;
  } catch {
    return undefined;
  }
}
export const runShell = (script) => execFileSync("sh", ["-ec", script], { encoding: "utf8" });
const getMac = ({ index = -1 }) => `02:00:00:00:00:${(index + 2).toString(16).padStart(2, "0")}`;
const LOOPBACK_SETUP = `ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo
  echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet`;

export class Cluster {
  #rules = new Set();
  /** No fault applies to 127.1.0.100, from which `fetch` connects. */
  clientHosts = Array.from({ length: CLIENT_HOST_COUNT }, (_, index) => ({
    name: `client-${index}`,
    ip: `127.1.0.${101 + index}`,
  }));

  static async start({
    executorCount = 3,
    replicaCount = 0,
    snapshotIntervalBytes,
    maxSendBufferBytes,
    writesPerSecond,
    maxDelegationsPerWrite = 64,
    regions,
  } = {}) {
    const cluster = new Cluster();
    const keptDirectory = getOption("keep", "");
    const directory = (cluster.directory = keptDirectory || mkdtempSync(`${tmpdir()}/leasehold-`));
    mkdirSync(directory, { recursive: true });
    process.on("exit", () => {
      cluster.nodes?.forEach((node) => node.child?.kill("SIGKILL"));
      const paths = keptDirectory
        ? (cluster.ledgerNodes ?? []).map((node) => node.data_dir)
        : [directory];
      paths.forEach((path) => rmSync(path, { recursive: true, force: true, maxRetries: 5 }));
    });
    runShell(`${LOOPBACK_SETUP}; ip link add br0 address 02:00:00:00:00:01 type bridge; ip link set br0 gso_max_segs 1 up
      for host in $(seq 100 ${100 + CLIENT_HOST_COUNT}); do ip addr add 127.1.0.$host/24 dev br0 scope global; done`);
    const dev = spawn(
      BINARY,
      [
        "dev",
        "--dir",
        directory,
        "--executors",
        executorCount,
        "--replicas",
        replicaCount,
        ...(regions ? ["--regions", regions] : []),
      ].map(String),
    );
    let output = "";
    for (const stream of [dev.stdout, dev.stderr]) stream.on("data", (chunk) => (output += chunk));
    await waitUntil("leasehold dev is ready", 60000, () => /^ready/m.test(output));
    const nodes = (cluster.nodes = JSON.parse(readFileSync(`${directory}/nodes.json`, "utf8")));
    dev.kill("SIGTERM");
    await once(dev, "exit");
    cluster.voters = nodes.filter((node) => node.role === "ledger");
    cluster.ledgerNodes = nodes.filter((node) => node.role !== "executor");
    cluster.executors = nodes.filter((node) => node.role === "executor");
    if (writesPerSecond) {
      const path = `${directory}/genesis.toml`;
      writeFileSync(
        path,
        readFileSync(path, "utf8")
          .replace(/writes_per_s = \d+/, `writes_per_s = ${writesPerSecond}`)
          .replace(
            /max_delegations_per_write = \d+/,
            `max_delegations_per_write = ${maxDelegationsPerWrite}`,
          ),
      );
      for (const path of [
        `${directory}/started`,
        `${directory}/leases`,
        ...cluster.ledgerNodes.map((node) => node.data_dir),
      ]) {
        rmSync(path, { recursive: true });
        mkdirSync(path);
      }
    }
    const ipByPort = {};
    for (const [index, node] of nodes.entries()) {
      Object.assign(node, { index, ip: `127.1.0.${index + 1}` });
      for (const [, port] of readFileSync(node.config, "utf8").matchAll(
        /listen = "127.0.0.1:(\d+)"/g,
      ))
        ipByPort[port] = node.ip;
      const { pid } = spawn("unshare", ["-n", "sleep", "7200"], { stdio: "ignore" });
      await waitUntil(
        "namespace",
        5000,
        () => readlinkSync(`/proc/${pid}/ns/net`) !== readlinkSync("/proc/self/ns/net"),
      );
      node.namespacePid = pid;
      // The second bridge puts the egress queue outside the sender's stack, so TCP sees its drops as loss.
      runShell(`ip link add name port${index} type veth peer name eth0 address ${getMac(node)} netns ${pid}
        ip link add name out${index} type veth peer name in${index}; ip link add name hop${index} arp off up type bridge
        ip link set dev port${index} master hop${index} up; ip link set dev out${index} master hop${index} up
        ip link set dev in${index} master br0 up
        nsenter -t ${pid} -n sh -ec '${LOOPBACK_SETUP}; ip addr add ${node.ip}/24 dev eth0 scope global; ip link set eth0 gso_max_segs 1 up'`);
      if (maxSendBufferBytes)
        runShell(
          `nsenter -t ${pid} -n sh -ec 'echo 4096 16384 ${maxSendBufferBytes} > /proc/sys/net/ipv4/tcp_wmem'`,
        );
    }
    // Permanent entries, so that a congested queue cannot drop ARP packets.
    const formatNeighbors = (hosts, device) =>
      hosts.map((host) => `neigh add ${host.ip} lladdr ${getMac(host)} dev ${device}\n`).join("");
    execFileSync("ip", ["-batch", "-"], { input: formatNeighbors(nodes, "br0") });
    const input = formatNeighbors(
      [...nodes, ...cluster.clientHosts, { ip: "127.1.0.100" }],
      "eth0",
    );
    for (const node of nodes)
      execFileSync("nsenter", ["-t", String(node.namespacePid), "-n", "ip", "-batch", "-"], {
        input,
      });
    const replaceAddresses = (text) =>
      text.replace(/127\.0\.0\.1:(\d+)/g, (_, port) => `${ipByPort[port]}:${port}`);
    for (const path of [
      ...nodes.map((node) => node.config),
      `${directory}/client.toml`,
      `${directory}/admin.toml`,
    ]) {
      let text = replaceAddresses(readFileSync(path, "utf8"));
      if (snapshotIntervalBytes)
        text = text.replace(
          /^data_dir/m,
          `snapshot_interval_bytes = ${snapshotIntervalBytes}\ndata_dir`,
        );
      writeFileSync(path, text);
    }
    execFileSync("nft", [
      `table bridge test { chain faults { }
      chain received { type filter hook prerouting priority 0; iifname "in*" jump faults; }
      chain sent { type filter hook output priority 0; jump faults; }
      }`,
    ]);
    for (const node of nodes) {
      Object.assign(node, {
        http: replaceAddresses(node.http),
        address: replaceAddresses(node.address),
      });
      cluster.startNode(node);
    }
    await cluster.waitUntilReady(nodes);
    cluster.profile = await loadProfile(`${directory}/client.toml`);
    return cluster;
  }

  createClient(hostIndex = 0, options = {}) {
    const socketOptions = {
      perMessageDeflate: false,
      localAddress: this.clientHosts[hostIndex].ip,
    };
    return new Client({
      ...this.profile,
      createSocket: (url) => new WebSocket(url, socketOptions),
      ...options,
    });
  }

  startNode(node) {
    const log = openSync(node.log, "a");
    const child = spawn("nsenter", ["-t", String(node.namespacePid), "-n", ...node.command], {
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    Object.assign(node, { child, exited: once(child, "exit") });
    node.exited.then(
      (status) => child.isStopping || printLine("UNEXPECTED EXIT", node.name, status),
    );
  }

  async stopNode(node, signal = "SIGKILL") {
    node.child.isStopping = true;
    node.child.kill(signal);
    return (await node.exited)[0];
  }

  async waitUntilReady(nodes, timeoutMs = 90000) {
    for (const node of nodes) {
      await waitUntil(`/readyz of ${node.name}`, timeoutMs, async () => {
        const response = await fetch(`${node.http}/readyz`, { signal: AbortSignal.timeout(2000) });
        await response.text();
        return response.ok;
      });
    }
  }

  async findLeader() {
    const statuses = await Promise.all(
      this.voters.map((node) => fetchJson(`${node.http}/v1/status`, 400)),
    );
    const term = Math.max(
      ...statuses.map((status) => (status?.role === "leader" ? status.term : 0)),
    );
    return this.voters[
      statuses.findIndex((status) => status?.role === "leader" && status.term === term)
    ];
  }

  /** Drops the packets from `sources` to `targets` that match the nft `condition`. Returns the inverse action. */
  dropPackets(sources, targets, condition = "", isBidirectional = false) {
    const [from, to] = [sources, targets].map(
      (hosts) => `{ ${hosts.map((host) => host.ip).join(", ")} }`,
    );
    const entry = [`ip saddr ${from} ip daddr ${to} ${condition} drop`];
    if (isBidirectional) entry.push(`ip saddr ${to} ip daddr ${from} ${condition} drop`);
    const applyRules = () =>
      execFileSync("nft", [
        [
          "flush chain bridge test faults",
          ...[...this.#rules].flat().map((rule) => `add rule bridge test faults ${rule}`),
        ].join("; "),
      ]);
    this.#rules.add(entry);
    applyRules();
    return () => void (this.#rules.delete(entry) && applyRules());
  }

  /** Limits the link of `node` in `direction`, "in" or "out". Returns the inverse action. */
  limitRate(node, direction, kbitPerSecond, queueMs) {
    const device = `${direction}${node.index}`;
    const limitBytes = Math.max(3200, Math.round((kbitPerSecond * queueMs) / 8));
    runShell(
      `tc qdisc replace dev ${device} root tbf rate ${Math.round(kbitPerSecond)}kbit burst 3200 limit ${limitBytes}`,
    );
    // Deleting the queue would drop its packets.
    return () =>
      void runShell(
        `tc qdisc replace dev ${device} root tbf rate 10gbit burst 10000000 limit 100000000`,
      );
  }

  /** Limits the packets from the voters to `node`, which share one queue. */
  limitRateFromVoters(node, kbitPerSecond, queueMs) {
    const device = `dev in${node.index}`;
    const limitBytes = Math.round((kbitPerSecond * queueMs) / 8);
    runShell(`tc qdisc add ${device} root handle 1: htb; tc class add ${device} parent 1: classid 1:1 htb rate 1gbit quantum 1500
      tc qdisc add ${device} parent 1:1 tbf rate ${kbitPerSecond}kbit burst 3200 limit ${limitBytes}
      ${this.voters.map(({ ip }) => `tc filter add ${device} parent 1: protocol ip u32 match ip src ${ip} flowid 1:1`).join("\n")}`);
  }

  getLinkBytes(node, direction) {
    return JSON.parse(runShell(`ip -j -s link show dev ${direction}${node.index}`))[0].stats64.tx
      .bytes;
  }
}
