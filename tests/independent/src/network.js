/** One network namespace per host behind a bridge, so that a fault drops real packets, datagrams too. */
import { execFileSync } from "node:child_process";

const SUBNET = "10.91.0";
/** The recorder's own namespace, from which the recorded clients connect. */
export const CLIENT_HOST = { name: "client", role: "client", ip: `${SUBNET}.254` };

const runShell = (script) => execFileSync("sh", ["-ec", script]);

export const getHostAddress = (index) => `${SUBNET}.${index + 1}`;

/**
 * Returns `command` as it runs on the host with the name `hostName`. Linux shares the CPU by session,
 * so in its own it does not starve the recorder.
 */
export const wrapCommand = (hostName, command) => [
  "setsid",
  "nsenter",
  `--net=/run/netns/${hostName}`,
  ...command,
];

/** The caller must have its own network and mount namespaces. */
export function createNetwork(hosts) {
  runShell(`mount -t tmpfs run /run; ip link set lo up; ip link add switch type bridge
    ip address add ${CLIENT_HOST.ip}/24 dev switch; ip link set switch address 02:00:00:00:00:01 up`);
  for (const [index, { name, ip }] of hosts.entries()) {
    runShell(`ip netns add ${name}; ip link add port${index} type veth peer name eth0 netns ${name}
      ip link set port${index} master switch up; ip -n ${name} link set lo up
      ip -n ${name} address add ${ip}/24 dev eth0; ip -n ${name} link set eth0 up`);
  }
  runShell(`nft 'table bridge test { chain faults { }
    chain received { type filter hook prerouting priority 0; jump faults; }
    chain sent { type filter hook output priority 0; jump faults; }
  }'`);
}

/** Drops the packets of each `[source, target]` in `pairs`, and of no other pair. */
export function dropPackets(pairs, dropsAllDatagrams) {
  const elements = pairs.map(([source, target]) => `${source.ip} . ${target.ip}`);
  const conditions = [
    ...(pairs.length > 0 ? [`ip saddr . ip daddr { ${elements.join(", ")} }`] : []),
    ...(dropsAllDatagrams ? ["ip protocol udp"] : []),
  ];
  const rules = conditions.map((condition) => `add rule bridge test faults ${condition} drop`);
  execFileSync("nft", [["flush chain bridge test faults", ...rules].join("; ")]);
}
