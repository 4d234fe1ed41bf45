/** The faults of a deployment: of single roles, of a zone and of all nodes, around a rolling upgrade. */
import { ZONES } from "./deployment.js";
import { injectFault, runFaults, runSequence } from "./faults.js";
import { takeBackups } from "./restore.js";
import { createRandom, sleep } from "./support.js";
import { finishUpgrade, startUpgrade } from "./upgrade.js";

const DURATIONS_MS = [300, 2000, 5000, 8000, 14000];
const ARCHIVE_FAULTS = [
  { action: "kill", disk: "empty" },
  { action: "kill", disk: "old" },
  { action: "kill", disk: "no_store" },
  ...["kill", "drain", "pause", "partition", "disconnect"].map((action) => ({ action })),
];
const RELAY_FAULTS = [
  ...["kill", "drain", "pause", "partition", "disconnect", "cut_from_executors"],
].map((action) => ({ action }));
/** Each outlasts P4's 15 s, so a record that stays locked until the zone returns is a violation. */
const ZONE_FAULTS = [
  { action: "kill", disk: "empty" },
  { action: "pause" },
  { action: "disconnect" },
].map((fault) => ({ ...fault, durationMs: 17000 }));
/** Leases that the last fault has cost expire in this time, and standbys attach again. */
const SETTLE_MS = 12000;

/** Drops all datagrams for 10 s at a time, whatever other fault is active. */
async function runDatagramFaults({ cluster, recordEvent }, deadline, random) {
  while (performance.now() + 25000 < deadline) {
    await sleep(random.drawInteger(15000));
    const start = performance.now();
    cluster.setDatagramsDropped(true);
    await sleep(10000);
    cluster.setDatagramsDropped(false);
    recordEvent("datagram_fault", { start });
    await sleep(15000);
  }
}

async function runRoleFaults(context, durationMs, random) {
  const { cluster } = context;
  const deadline = performance.now() + durationMs;
  const pickNode = (nodes) => async (fault, random) => {
    const node = random.pick(nodes);
    // P8 assumes that one archive keeps its history.
    if (fault.disk) await cluster.waitUntilSafe(node);
    return { ...fault, nodes: [node], durationMs: random.pick(DURATIONS_MS) };
  };
  await Promise.all([
    runFaults(context, durationMs),
    runSequence(context, "archives", ARCHIVE_FAULTS, deadline, pickNode(cluster.archives)),
    runSequence(context, "relays", RELAY_FAULTS, deadline, pickNode(cluster.relays)),
    runDatagramFaults(context, deadline, random),
  ]);
}

/** Hits the leader's zone, or one with two voters if the fault empties the disks. */
async function runZoneFault(context, fault, random) {
  const { cluster } = context;
  await sleep(SETTLE_MS);
  const leader = fault.disk ? undefined : await cluster.findLeader();
  const zone = leader?.zone ?? random.pick(ZONES.slice(0, 2));
  const nodes = cluster.nodes.filter((node) => node.zone === zone);
  const diskNodes = nodes.filter((node) => node.data_dir);
  for (const node of fault.disk ? diskNodes : []) await cluster.waitUntilSafe(node);
  await injectFault(context, nodes, { ...fault, zone, diskNodes }, random);
}

async function killAllNodes(context, disk, random) {
  const { cluster } = context;
  await sleep(SETTLE_MS);
  const diskNodes = [...random.shuffle(cluster.voters).slice(0, 2), random.pick(cluster.archives)];
  for (const node of diskNodes) await cluster.waitUntilSafe(node);
  const fault = { action: "kill", disk, diskNodes, durationMs: 3000 };
  await injectFault(context, cluster.nodes, fault, random);
}

/**
 * Spends a third of `durationMs` on the faults of single roles before the upgrade, one while the nodes
 * run both releases, and one afterwards. Without `context.nextBinary` there is no upgrade.
 */
export async function runDeploymentFaults(context, durationMs) {
  const random = createRandom(`${context.seed}/deployment`);
  const zoneFaults = random.shuffle(ZONE_FAULTS);
  const disks = random.shuffle(["empty", "old"]);
  const upgradeSteps = context.nextBinary ? [startUpgrade, finishUpgrade] : [];
  for (const [index, zoneFault] of zoneFaults.entries()) {
    await runRoleFaults(context, durationMs / zoneFaults.length, random);
    await runZoneFault(context, zoneFault, random);
    if (index !== 1) await killAllNodes(context, disks.pop(), random);
    await sleep(SETTLE_MS);
    await upgradeSteps[index]?.(context);
  }
  await takeBackups(context);
}
