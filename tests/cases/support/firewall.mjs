/**
 * Faults of the loopback interface. Rules select a node by `meta skgid`, with its `groupId`, or by its ports.
 * Use `th dport` rather than `tcp dport` for a voter's client port, where it also exchanges datagrams with executors.
 */
import { execFileSync } from "node:child_process";
import { runShell } from "./case.mjs";

export const describeTraffic = () => runShell("tc -s class show dev lo | grep Sent || true");

/** Limits the packets to which an nft rule gives the priority 1:1. */
export function limitMarkedPackets(megabitsPerSecond) {
  runShell(
    `tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate ${megabitsPerSecond}mbit quantum 1500`,
  );
}

/** Replaces the nft rules. `drop` takes effect in the input hook, so that the sender's TCP sees a loss. */
export function setRules(rules) {
  const outputChain = `chain output {\ntype filter hook output priority 0;\n${rules.join("\n").replaceAll(" drop", " meta mark set 7")}\n}`;
  const input = `flush ruleset\ntable inet faults {\n${outputChain}\nchain input {\ntype filter hook input priority 0;\nmeta mark 7 drop\n}\n}\n`;
  execFileSync("nft", ["-f", "-"], { input });
}

/** Drops every packet but those of DNS. */
export const OUTAGE_RULES = ["meta l4proto tcp drop", "udp sport != 53 udp dport != 53 drop"];

/** Limits what `node` receives from its peers. It replaces the nft rules. */
export function limitDownlink(cluster, node, megabitsPerSecond) {
  setRules([
    `tcp dport ${node.peerPort} meta priority set 1:1`,
    `meta skgid ${node.groupId} tcp dport { ${cluster.voters.map((voter) => voter.peerPort)} } ct mark set 1`,
    "ct mark 1 ct direction reply meta priority set 1:1",
  ]);
  limitMarkedPackets(megabitsPerSecond);
}
