/**
 * Gives each node its own network namespace behind one bridge, so that nft and tc act on real packets.
 * Every fault applies to datagrams as well as to TCP.
 */
import { execFileSync, spawn } from "node:child_process";
import { readFileSync, readlinkSync, writeFileSync } from "node:fs";
import WebSocket from "ws";
import { runShell, waitUntil } from "./case.mjs";

const CLIENT_HOST_COUNT = 8;
const getMac = ({ index = -1 }) => `02:00:00:00:00:${(index + 2).toString(16).padStart(2, "0")}`;
const LOOPBACK_SETUP = `ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo
  echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet`;

export class Bridge {
  #cluster;
  #maxSendBufferBytes;
  #rules = new Set();
  /** No fault applies to 127.1.0.100, from which `fetch` connects. */
  clientHosts = Array.from({ length: CLIENT_HOST_COUNT }, (_, index) => ({
    name: `client-${index}`,
    ip: `127.1.0.${101 + index}`,
  }));

  constructor(cluster, maxSendBufferBytes) {
    this.#cluster = cluster;
    this.#maxSendBufferBytes = maxSendBufferBytes;
    runShell(`${LOOPBACK_SETUP}; ip link add br0 address 02:00:00:00:00:01 type bridge; ip link set br0 gso_max_segs 1 up
      for host in $(seq 100 ${100 + CLIENT_HOST_COUNT}); do ip addr add 127.1.0.$host/24 dev br0 scope global; done`);
  }

  /** Creates the namespaces of the stopped nodes, and writes their new addresses into the cluster's files. */
  async moveNodes() {
    const { nodes, directory } = this.#cluster;
    const ipByPort = {};
    for (const [index, node] of nodes.entries()) {
      node.ip = `127.1.0.${index + 1}`;
      for (const [, port] of readFileSync(node.config, "utf8").matchAll(
        /listen = "127.0.0.1:(\d+)"/g,
      ))
        ipByPort[port] = node.ip;
      const { pid } = spawn("unshare", ["-n", "sleep", "infinity"], { stdio: "ignore" });
      await waitUntil(
        `the namespace of ${node.name}`,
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
      if (this.#maxSendBufferBytes)
        runShell(
          `nsenter -t ${pid} -n sh -ec 'echo 4096 16384 ${this.#maxSendBufferBytes} > /proc/sys/net/ipv4/tcp_wmem'`,
        );
    }
    // Permanent entries, so that a congested queue cannot drop ARP packets.
    const formatNeighbors = (hosts, device) =>
      hosts.map((host) => `neigh add ${host.ip} lladdr ${getMac(host)} dev ${device}\n`).join("");
    execFileSync("ip", ["-batch", "-"], { input: formatNeighbors(nodes, "br0") });
    const input = formatNeighbors([...nodes, ...this.clientHosts, { ip: "127.1.0.100" }], "eth0");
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
    ])
      writeFileSync(path, replaceAddresses(readFileSync(path, "utf8")));
    execFileSync("nft", [
      `table bridge test { chain faults { }
      chain received { type filter hook prerouting priority 0; iifname "in*" jump faults; }
      chain sent { type filter hook output priority 0; jump faults; }
      }`,
    ]);
    for (const node of nodes) {
      node.http = replaceAddresses(node.http);
      node.address = replaceAddresses(node.address);
    }
  }

  /** Returns a client that connects from `clientHosts[hostIndex]`. */
  createClient(hostIndex = 0, options = {}) {
    const socketOptions = {
      perMessageDeflate: false,
      localAddress: this.clientHosts[hostIndex].ip,
    };
    return this.#cluster.createClient({
      createSocket: (url) => new WebSocket(url, socketOptions),
      ...options,
    });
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
      ${this.#cluster.voters.map(({ ip }) => `tc filter add ${device} parent 1: protocol ip u32 match ip src ${ip} flowid 1:1`).join("\n")}`);
  }

  getLinkBytes(node, direction) {
    return JSON.parse(runShell(`ip -j -s link show dev ${direction}${node.index}`))[0].stats64.tx
      .bytes;
  }
}
