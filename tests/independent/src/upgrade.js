/** A rolling upgrade in two halves, as the operations guide describes it. No other fault runs beside either. */
import { injectFault } from "./faults.js";
import { sleep } from "./support.js";

const ROLE_ORDER = ["replica", "archive", "ledger", "executor", "relay"];
const OBSERVATION_MS = 5000;

const sortByRole = (nodes) => ROLE_ORDER.flatMap((role) => nodes.filter((n) => n.role === role));

async function restartNode(context, node, binary) {
  await context.cluster.waitUntilSafe(node);
  context.cluster.installNode(node, binary);
  await injectFault(context, [node], { action: "drain", durationMs: 0, diskNodes: [] });
}

async function getActiveVersion({ cluster }) {
  const output = await cluster.runRequiredCommand("upgrade", "status", "--json");
  return JSON.parse(output).active_version;
}

async function finalizeUpgrade(context) {
  const { cluster, nextBinary, recordEvent } = context;
  const isOld = ({ role, binary }) => binary !== nextBinary && role === "ledger";
  const oldVoters = cluster.nodes.filter(isOld).map(({ name }) => name);
  const previousVersion = await getActiveVersion(context);
  const result = await cluster.runOperatorCommand("upgrade", "finalize");
  const version = await getActiveVersion(context);
  recordEvent("finalization", { oldVoters, previousVersion, version, ...result });
}

async function recordStep({ recordEvent }, runStep) {
  const start = performance.now();
  await runStep();
  await sleep(OBSERVATION_MS);
  recordEvent("upgrade", { start });
}

/** Upgrades the nodes with odd numbers, and then takes a voter and an executor back. */
export function startUpgrade(context) {
  const { cluster, nextBinary } = context;
  return recordStep(context, async () => {
    cluster.operatorBinary = nextBinary;
    await cluster.runRequiredCommand("init");
    for (const node of sortByRole(cluster.nodes).filter(({ number }) => number % 2 === 1)) {
      await restartNode(context, node, nextBinary);
    }
    for (const node of [cluster.voters[0], cluster.executors[0]]) {
      await restartNode(context, node, cluster.binary);
    }
    await finalizeUpgrade(context);
  });
}

/** After the finalization, the old binary must refuse the replica's data. */
async function startOldBinary({ cluster, recordEvent }) {
  const replica = cluster.nodes.find(({ role }) => role === "replica");
  const start = performance.now();
  await cluster.stopNode(replica, "SIGTERM");
  cluster.installNode(replica, cluster.binary);
  const child = cluster.spawnProcess(replica.command, replica.log);
  const timer = setTimeout(() => child.kill("SIGKILL"), 30000);
  const [exitCode] = await child.exited;
  clearTimeout(timer);
  recordEvent("old_binary", { exitCode });
  cluster.installNode(replica, cluster.operatorBinary);
  cluster.startNode(replica);
  recordEvent("fault", { action: "drain", nodes: [replica.name], start });
  await cluster.waitUntilReady([replica]);
}

export function finishUpgrade(context) {
  const { cluster, nextBinary } = context;
  return recordStep(context, async () => {
    for (const node of sortByRole(cluster.nodes).filter(({ binary }) => binary !== nextBinary)) {
      await restartNode(context, node, nextBinary);
    }
    await finalizeUpgrade(context);
    await sleep(OBSERVATION_MS);
    await startOldBinary(context);
  });
}
