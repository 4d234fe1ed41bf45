/** Injects one sequence of faults into the ledger and, concurrently, one into the executors. */
import { groupBy } from "./history.js";
import { createRandom, sleep, waitUntil } from "./support.js";

/** `count` voters are hit, the leader first unless `sparesLeader`. `disk` and `corruption` apply to two. */
const LEDGER_FAULTS = [
  { action: "kill", count: 1 },
  { action: "kill", count: 2, sparesLeader: true },
  { action: "kill", count: 3 },
  { action: "kill", count: 5 },
  { action: "kill", count: 2, disk: "empty" },
  { action: "kill", count: 2, disk: "old" },
  { action: "kill", count: 5, disk: "empty" },
  { action: "kill", count: 5, disk: "old" },
  { action: "kill", count: 2, corruption: "log" },
  { action: "kill", count: 2, corruption: "snapshot" },
  { action: "kill", count: 5, corruption: "log" },
  { action: "kill", count: 5, corruption: "snapshot" },
  { action: "drain", count: 1 },
  { action: "pause", count: 1 },
  { action: "pause", count: 3, sparesLeader: true },
  { action: "pause", count: 5 },
  { action: "partition", count: 1 },
  { action: "partition", count: 2 },
  { action: "partition", count: 5 },
];
const STORE_FAULTS = [2, 5].map((count) => ({ action: "kill", count, disk: "no_store" }));
const EXECUTOR_FAULTS = [
  { action: "kill", durationMs: 9000 },
  { action: "kill", durationMs: 200 },
  { action: "drain", durationMs: 1000 },
  { action: "pause", durationMs: 2000 },
  { action: "pause", durationMs: 6000 },
  { action: "pause", durationMs: 18000 },
  { action: "partition", durationMs: 6000 },
  { action: "partition", durationMs: 18000 },
  { action: "cut_from_leader", durationMs: 18000 },
  { action: "cut_from_clients", durationMs: 18000 },
  // The background load is not cut, so its checkpoints fill the congested links to the voters.
  { action: "cut_from_clients_congested", durationMs: 30000 },
];
/** Clients still reach the executor in the first two, so a primary and its standby could both serve them. */
const PEER_FAULTS = [
  { action: "cut_from_executors", durationMs: 6000 },
  { action: "isolate", durationMs: 9000 },
  { action: "partition_inbound", durationMs: 18000 },
  { action: "partition_outbound", durationMs: 18000 },
];

/** Cuts at most the last two leaders, so that the executor reaches a member of every quorum. */
async function cutFromLeader(cluster, executor, durationMs) {
  const deadline = performance.now() + durationMs;
  let voterNames = [];
  while (performance.now() < deadline) {
    const leader = await cluster.findLeader(500);
    if (leader && !voterNames.includes(leader.name)) {
      voterNames = [...voterNames.slice(-1), leader.name];
      cluster.setCutVoters(executor, voterNames);
    }
    await sleep(200);
  }
  cluster.setCutVoters(executor, []);
}

/** `fault.diskNodes`, by default the first two of `nodes`, get the `disk` or the `corruption`. */
export async function injectFault(context, nodes, fault, random) {
  const { action, disk, corruption, durationMs, zone } = fault;
  const { diskNodes = nodes.filter((node) => node.data_dir).slice(0, 2) } = fault;
  const { cluster, recordEvent } = context;
  const corruptFiles = new Map();
  const changeDisk = async (node) => {
    if (corruption) corruptFiles.set(node, await cluster.corruptFile(node, corruption, random));
    else await (disk ? cluster.replaceDisk(node, disk) : cluster.saveDisk(node));
  };
  const names = nodes.map((node) => node.name);
  const start = recordEvent("fault_start", {
    action,
    disk,
    corruption,
    nodes: names,
    durationMs,
  }).at;
  const description = `${action} ${names} ${durationMs} ms ${disk ?? corruption ?? ""}`;
  console.error(`${(start / 1000).toFixed(1)} s: ${description}`);
  if (action === "pause") {
    nodes.forEach((node) => node.child.kill("SIGSTOP"));
    await sleep(durationMs);
    nodes.forEach((node) => node.child.kill("SIGCONT"));
  } else if (action === "partition") {
    cluster.setIsolated(nodes, true);
    await sleep(durationMs);
    cluster.setIsolated(nodes, false);
  } else if (action === "disconnect") {
    cluster.setDisconnected(nodes, true);
    await sleep(durationMs);
    cluster.setDisconnected(nodes, false);
  } else if (action === "cut_from_executors" || action === "isolate") {
    cluster.setIsolated(nodes, action === "isolate");
    cluster.setCutFromExecutors(nodes[0], true);
    await sleep(durationMs);
    cluster.setCutFromExecutors(nodes[0], false);
    cluster.setIsolated(nodes, false);
  } else if (action.startsWith("partition_")) {
    cluster.setOneWayCut(nodes[0], action.replace("partition_", ""));
    await sleep(durationMs);
    cluster.setOneWayCut(nodes[0], undefined);
  } else if (action === "cut_from_leader") {
    await cutFromLeader(cluster, nodes[0], durationMs);
  } else if (action.startsWith("cut_from_clients")) {
    cluster.setCongested(nodes[0], action === "cut_from_clients_congested");
    cluster.setCutFromClients(nodes[0], true);
    await sleep(durationMs);
    cluster.setCutFromClients(nodes[0], false);
    cluster.setCongested(nodes[0], false);
  } else {
    const signal = action === "drain" ? "SIGTERM" : "SIGKILL";
    const [exitCode] = await Promise.all(nodes.map((node) => cluster.stopNode(node, signal)));
    if (action === "drain") recordEvent("drain", { node: names[0], start, exitCode });
    await Promise.all([sleep(durationMs), ...diskNodes.map(changeDisk)]);
    nodes.forEach((node) => cluster.startNode(node));
  }
  // The checks of P4 and P6 expect one executor per event.
  const getGroup = (name) => (name.startsWith("executor") ? name : name.split("-")[0]);
  for (const group of groupBy(names, getGroup).values()) {
    recordEvent("fault", { action, disk, zone, nodes: group, start });
  }
  await cluster.waitUntilReady(nodes);
  for (const [node, fields] of corruptFiles) {
    const setAsideFiles = await cluster.listSetAsideFiles(node);
    recordEvent("corruption", { node: node.name, ...fields, setAsideFiles });
  }
}

/**
 * Uses every fault before it repeats one, also across calls with one `name`. It begins with
 * `faults[0]`, so short runs have a kill.
 */
export async function runSequence(context, name, faults, deadline, resolveFault) {
  const createSequence = (random) => ({
    random,
    queue: [faults[0], ...random.shuffle(faults.slice(1))],
  });
  context.sequences[name] ??= createSequence(createRandom(`${context.seed}/${name}`));
  const { random, queue } = context.sequences[name];
  for (;;) {
    await sleep(2000 + random.drawInteger(5000));
    if (performance.now() >= deadline) return;
    if (queue.length === 0) queue.push(...random.shuffle(faults));
    const { nodes, ...fault } = await resolveFault(queue.shift(), random);
    fault.durationMs = Math.ceil(Math.min(fault.durationMs, deadline - performance.now()));
    if (fault.durationMs > 0) await injectFault(context, nodes, fault, random);
  }
}

export async function runFaults(context, durationMs) {
  const { cluster } = context;
  const deadline = performance.now() + durationMs;
  const executorFaults = [...EXECUTOR_FAULTS, ...(cluster.hasPeerLinks ? PEER_FAULTS : [])].filter(
    // Only the proxies can congest a link.
    ({ action }) => !(context.isDeployment && action.endsWith("_congested")),
  );
  const ledgerFaults = [...LEDGER_FAULTS, ...(context.isDeployment ? STORE_FAULTS : [])];
  await Promise.all([
    runSequence(context, "ledger", ledgerFaults, deadline, async (fault, random) => {
      const leader = await waitUntil("a leader", 60000, () => cluster.findLeader());
      const followers = random.shuffle(cluster.voters.filter((node) => node !== leader));
      const nodes = (fault.sparesLeader ? followers : [leader, ...followers]).slice(0, fault.count);
      return { ...fault, nodes, durationMs: random.pick([300, 2000, 5000, 8000, 14000]) };
    }),
    runSequence(context, "executors", executorFaults, deadline, async (fault, random) => {
      const leases = await context.client.listLeases().catch(() => []);
      const busyNames = leases.filter((l) => l.delegationCount > 0).map((l) => l.executor);
      const order = random.shuffle(cluster.executors);
      return { ...fault, nodes: [order.find((node) => busyNames.includes(node.name)) ?? order[0]] };
    }),
  ]);
}
