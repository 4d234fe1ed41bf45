/** Each fault takes `{ cluster, fault, hold, ... }`, fills in `fault`, and heals before it resolves. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { BINARY, getTime, runShell, sleep } from "./case.mjs";
import { drawInteger, pickItem } from "./history-workload.mjs";

const formatLoss = (percent) => `numgen random mod 100 < ${percent}`;
const shuffle = (items) =>
  items
    .map((item) => [Math.random(), item])
    .sort((a, b) => a[0] - b[0])
    .map((pair) => pair[1]);

export function createFaults(cluster) {
  const clients = cluster.bridge.clientHosts.slice(0, 5);
  const peersByName = {
    all: [...cluster.nodes, ...clients],
    ledger: cluster.ledgerNodes,
    executors: cluster.executors,
    clients,
  };
  const holdFault = async (fault, seconds, ...healers) => {
    fault.seconds = seconds;
    await sleep(seconds * 1000);
    healers.forEach((heal) => heal());
  };
  const reserveNode = (fault, candidates) => {
    const node = pickItem(candidates.filter((node) => node && !node.isFaulty));
    if (!node) throw new RangeError("no candidate node");
    node.isFaulty = true;
    fault.nodes.push(node.name);
    return node;
  };
  const reserveExecutor = (fault) => reserveNode(fault, cluster.executors);
  const reserveLedgerNode = async (fault) => {
    const leader = await cluster.findLeader(400);
    const node = reserveNode(fault, Math.random() < 0.7 ? [leader] : cluster.ledgerNodes);
    fault.isLeader = node === leader;
    return node;
  };
  const dropAt = (fault, node, peers, condition = "") => {
    Object.assign(fault, {
      peers,
      condition,
      direction: fault.direction ?? pickItem(["in", "out", "both"]),
    });
    const ends = [[node], peersByName[peers]];
    return cluster.bridge.dropPackets(
      ...(fault.direction === "in" ? ends.reverse() : ends),
      condition,
      fault.direction === "both",
    );
  };
  const restartNodes = async (fault, nodes, signal, seconds, isWiped) => {
    fault.seconds = seconds;
    await Promise.all(nodes.map((node) => cluster.stopNode(node, signal)));
    fault.stopSeconds = Number((getTime() - fault.startTime).toFixed(1));
    if (isWiped) nodes.forEach((node) => rmSync(node.data_dir, { recursive: true }));
    await sleep(seconds * 1000);
    nodes.forEach((node) => cluster.startNode(node));
    await cluster.waitUntilReady(nodes);
  };
  const pauseNode = (fault, node, seconds) => {
    node.child.kill("SIGSTOP");
    return holdFault(fault, seconds, () => node.child.kill("SIGCONT"));
  };
  const congestLink = async (fault, node) => {
    const direction = (fault.direction = pickItem(["in", "out"]));
    const startBytes = cluster.bridge.getLinkBytes(node, direction);
    await sleep(1000);
    fault.offeredKbit = Math.round(
      (cluster.bridge.getLinkBytes(node, direction) - startBytes) / 125,
    );
    Object.assign(fault, {
      kbit: Math.max(128, Math.round(fault.offeredKbit * pickItem([0.05, 0.15, 0.3, 0.6]))),
      queueMs: pickItem([10, 50, 300, 1000]),
    });
    await holdFault(
      fault,
      18,
      cluster.bridge.limitRate(node, direction, fault.kbit, fault.queueMs),
    );
  };
  const flapLink = async (fault, node, peers, getCondition, maxCutMs) => {
    fault.maxCutMs = maxCutMs;
    while (getTime() < fault.startTime + 16) {
      const heal = dropAt(fault, node, peers, getCondition());
      await sleep(drawInteger(maxCutMs));
      heal();
      await sleep(50 + drawInteger(700));
    }
  };
  const resetConnections = async (fault, node) => {
    for (let round = 0; round < 12; round++) {
      runShell(
        `nsenter -t ${node.namespacePid} -n nft 'table inet resets { chain received { type filter hook input priority 0; ip saddr != 127.1.0.100 meta l4proto tcp ${formatLoss(30)} reject with tcp reset; }; }'`,
      );
      await sleep(drawInteger(200));
      runShell(`nsenter -t ${node.namespacePid} -n nft delete table inet resets`);
      await sleep(drawInteger(1500));
    }
  };
  const pickPeers = () => pickItem(["all", "all", "ledger", "executors", "clients"]);
  return {
    executor_kill: (fault) =>
      restartNodes(fault, [reserveExecutor(fault)], "SIGKILL", pickItem([0, 2, 10])),
    executor_drain: (fault) => restartNodes(fault, [reserveExecutor(fault)], "SIGTERM", 0),
    executor_pause: (fault) =>
      pauseNode(fault, reserveExecutor(fault), pickItem([0.3, 1, 2.7, 5, 10])),
    executor_cut: (fault) =>
      holdFault(
        fault,
        pickItem([1, 4.5, 16, 16]),
        dropAt(fault, reserveExecutor(fault), pickPeers()),
      ),
    executor_loss: (fault) =>
      holdFault(
        fault,
        16,
        dropAt(fault, reserveExecutor(fault), pickPeers(), formatLoss(pickItem([3, 10, 20, 40]))),
      ),
    executor_large_loss: (fault) =>
      holdFault(
        fault,
        20,
        dropAt(fault, reserveExecutor(fault), pickPeers(), `ip length > ${pickItem([576, 1400])}`),
      ),
    executor_congestion: (fault) => congestLink(fault, reserveExecutor(fault)),
    executor_flap: (fault) =>
      flapLink(fault, reserveExecutor(fault), pickPeers(), () => "", pickItem([600, 2500])),
    executor_flow_delay: (fault) =>
      flapLink(
        fault,
        reserveExecutor(fault),
        "all",
        () => `jhash th sport . th dport mod 4 seed ${1 + drawInteger(1e6)} != 0`,
        3000,
      ),
    executor_resets: (fault) => resetConnections(fault, reserveExecutor(fault)),
    executor_leader_link: async (fault) => {
      const [executor, leader] = [
        reserveExecutor(fault),
        reserveNode(fault, [await cluster.findLeader(400)]),
      ];
      Object.assign(fault, {
        condition: pickItem(["", "ip length > 1400", formatLoss(30), formatLoss(50)]),
        direction: pickItem(["in", "out", "both"]),
      });
      const ends = fault.direction === "in" ? [[leader], [executor]] : [[executor], [leader]];
      await holdFault(
        fault,
        14,
        cluster.bridge.dropPackets(...ends, fault.condition, fault.direction === "both"),
      );
    },
    ledger_kill: async (fault) =>
      restartNodes(
        fault,
        [await reserveLedgerNode(fault)],
        pickItem(["SIGKILL", "SIGTERM"]),
        pickItem([0, 5]),
      ),
    ledger_kill_two: async (fault) =>
      restartNodes(
        fault,
        [await reserveLedgerNode(fault), reserveNode(fault, cluster.voters)],
        "SIGKILL",
        pickItem([0, 5]),
      ),
    ledger_wipe: async (fault) =>
      restartNodes(fault, [await reserveLedgerNode(fault)], "SIGKILL", 1, true),
    ledger_kill_all: (fault) =>
      restartNodes(
        fault,
        cluster.voters.map((node) => reserveNode(fault, [node])),
        "SIGKILL",
        pickItem([0, 9]),
      ),
    ledger_pause: async (fault) =>
      pauseNode(fault, await reserveLedgerNode(fault), pickItem([1, 3, 8])),
    ledger_cut: async (fault) =>
      holdFault(
        fault,
        pickItem([3, 12]),
        dropAt(fault, await reserveLedgerNode(fault), pickPeers()),
      ),
    ledger_outage: (fault) =>
      holdFault(
        fault,
        pickItem([4, 8, 14, 28]),
        cluster.bridge.dropPackets(
          cluster.voters,
          peersByName[(fault.peers = pickItem(["all", "ledger"]))],
          "",
          true,
        ),
      ),
    ledger_one_way: (fault) => {
      const links = shuffle(
        cluster.voters.flatMap((source) =>
          cluster.voters.filter((target) => target !== source).map((target) => [source, target]),
        ),
      ).slice(0, 2 + drawInteger(9));
      fault.links = links
        .map(([source, target]) => `${source.index + 1}>${target.index + 1}`)
        .sort()
        .join(" ");
      return holdFault(
        fault,
        14,
        ...links.map(([source, target]) => cluster.bridge.dropPackets([source], [target])),
      );
    },
    ledger_loss: async (fault) =>
      holdFault(
        fault,
        14,
        dropAt(
          fault,
          await reserveLedgerNode(fault),
          pickPeers(),
          formatLoss(pickItem([10, 25, 50])),
        ),
      ),
    ledger_large_loss: async (fault) =>
      holdFault(
        fault,
        16,
        dropAt(fault, await reserveLedgerNode(fault), pickPeers(), "ip length > 1400"),
      ),
    ledger_congestion: async (fault) => congestLink(fault, await reserveLedgerNode(fault)),
    ledger_flap: async (fault) =>
      flapLink(fault, await reserveLedgerNode(fault), pickPeers(), () => "", 2500),
    ledger_resets: async (fault) => resetConnections(fault, await reserveLedgerNode(fault)),
    ledger_transfer: () =>
      once(
        spawn(
          BINARY,
          [
            "transfer-leadership",
            pickItem(cluster.voters).name,
            "--profile",
            `${cluster.directory}/admin.toml`,
          ],
          { stdio: "ignore" },
        ),
        "exit",
      ),
    client_pause: (fault) =>
      Atomics.wait(
        new Int32Array(new SharedArrayBuffer(4)),
        0,
        0,
        1000 * (fault.seconds = pickItem([1.5, 4, 7, 12])),
      ),
    client_cut: (fault) =>
      holdFault(
        fault,
        pickItem([2, 5, 12]),
        dropAt(
          fault,
          reserveNode(fault, clients),
          pickItem(["all", "ledger", "executors"]),
          pickItem(["", "", formatLoss(30), "ip length > 1400"]),
        ),
      ),
  };
}
