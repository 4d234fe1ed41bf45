/** A cycle of faults. A restart would hide a leak, so it restarts only the last node of each role. */
import fs from "node:fs";
import { getTime, log, sleep } from "../cases/support/case.mjs";

export const CYCLE_S = 300;

const pickRandom = (nodes) => nodes[Math.floor(Math.random() * nodes.length)];

/** Each is an action of a scenario, a function that selects the node, and the seconds that it lasts. */
function listFaults(cluster) {
  const { executors, voters, archives, relays } = cluster;
  return [
    ["kill", () => executors.at(-1), 5],
    ["pause", () => cluster.waitForLeader(), 3],
    ["kill", () => relays.at(-1), 5],
    ["pause", () => pickRandom(executors), 2],
    ["kill", () => archives.at(-1), 10],
    ["wipe", () => voters.at(-1), 2],
    ["drain", () => executors.at(-1), 2],
    ["pause", () => relays[0], 3],
    // Longer than the lease's TTL, so that delegations are reverted.
    ["pause", () => pickRandom(executors), 10],
    ["kill", () => voters.at(-1), 5],
  ];
}

async function injectFault(cluster, action, node, durationS) {
  if (action === "pause") return cluster.pauseNode(node, durationS * 1000);
  await cluster.stopNode(node, action === "drain" ? "SIGTERM" : "SIGKILL");
  if (action === "wipe") fs.rmSync(node.data_dir, { recursive: true });
  await sleep(durationS * 1000);
  cluster.startNode(node);
}

/** Injects faults for `durationS`, and returns them in the format of `bench --faults`. */
export async function injectFaults(cluster, durationS) {
  const [faults, startS, injected] = [listFaults(cluster), getTime(), []];
  const intervalS = CYCLE_S / faults.length;
  for (let index = 0; (index + 1) * intervalS <= durationS; index++) {
    await sleep(Math.max(0, startS + (index + 0.3) * intervalS - getTime()) * 1000);
    const [action, selectNode, faultS] = faults[index % faults.length];
    const [node, startUnixS] = [await selectNode(), Date.now() / 1000];
    log(`${action} ${node.name} for ${faultS} s`);
    await injectFault(cluster, action, node, faultS);
    const list = { executor: "executors", ledger: "voters", relay: "relays" }[node.role];
    const times = { start_unix_s: startUnixS, duration_s: Date.now() / 1000 - startUnixS };
    if (list) injected.push({ action, [list]: [node.name], ...times });
  }
  return injected;
}
