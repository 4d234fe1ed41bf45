/** Runs a cluster under load and faults, records its clients' history, and checks that history. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createReadStream, createWriteStream } from "node:fs";
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { Client } from "@leasehold/client";
import { loadProfile } from "@leasehold/client/node";
import { parse, stringify } from "smol-toml";
import { runBursts } from "./bursts.js";
import { checkHistory } from "./checks.js";
import { Cluster } from "./cluster.js";
import { runColdRecords } from "./cold-records.js";
import { Deployment, generateDeployment } from "./deployment.js";
import { runDeploymentFaults } from "./deployment-faults.js";
import { runEscrows } from "./escrows.js";
import { runFaults } from "./faults.js";
import { Feeds } from "./feeds.js";
import { runSlotHolders } from "./holders.js";
import { runMarkets } from "./markets.js";
import { recordFinalState, startObservers } from "./observers.js";
import { runPrograms } from "./programs.js";
import { runRefusals } from "./refusals.js";
import { runReplacements } from "./replacements.js";
import { restoreBackup } from "./restore.js";
import { runRoute } from "./routes.js";
import { runSecrets } from "./secrets.js";
import { runShows } from "./shows.js";
import { createRandom, fetchJson, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";
import { startWorkload } from "./workload.js";

const USAGE = `Usage: npm run independent-check -- [OPTIONS]
  --duration SECONDS  Time with faults (300)
  --seed NUMBER       Drives the faults and the workload (1)
  --matches COUNT     Background matches from \`leasehold bench\` (5000; the peak is 40000).
                      With at most 200, the faults include cuts between executors.
  --executors COUNT   Executor processes (4)
  --tables COUNT      Concurrent recorded matches (48)
  --deployment        Runs what \`leasehold init\` generates, with archives, relays and zones, in network
                      namespaces, which needs root. It adds the faults of a zone and of all nodes, and a restore.
  --upgrade-to FILE   With --deployment: upgrades to this binary, from scripts/build-upgrade-releases
  --dir DIRECTORY     A new directory for the history and the logs. A temporary one is kept on failure.
  --check FILE        Only check this recorded history
LEASEHOLD_BINARY names the binary (target/release/leasehold).`;
const DEFAULTS = { duration: 300, seed: 1, matches: 5000, executors: 4, tables: 48 };
/** The background load that the proxy thread can carry, which cuts between executors require. */
const MAX_PROXIED_MATCHES = 200;

/** Names the run's directory to the process that `recordInNamespaces` starts. */
const NAMESPACE_VARIABLE = "LEASEHOLD_CHECK_DIRECTORY";

function getBinaryPath() {
  const defaultUrl = new URL("../../../target/release/leasehold", import.meta.url);
  return resolve(process.env.LEASEHOLD_BINARY ?? fileURLToPath(defaultUrl));
}

function parseOptions() {
  const names = [...Object.keys(DEFAULTS), "dir", "check", "upgrade-to"];
  const options = Object.fromEntries(names.map((name) => [name, { type: "string" }]));
  try {
    const { values } = parseArgs({ options: { ...options, deployment: { type: "boolean" } } });
    if (values["upgrade-to"] && !values.deployment) {
      throw new Error("--upgrade-to needs --deployment");
    }
    for (const [name, defaultValue] of Object.entries(DEFAULTS)) {
      if (!/^[1-9]\d*$/.test(values[name] ?? defaultValue)) {
        throw new Error(`--${name} must be a positive integer, got ${values[name]}`);
      }
      values[name] = Number(values[name] ?? defaultValue);
    }
    return values;
  } catch (error) {
    console.error(`${error.message}\n${USAGE}`);
    process.exit(2);
  }
}

/** Starts `leasehold bench` as a source of load only. Its own checker's verdict is not used. */
async function startBackgroundLoad({ cluster, client }, { matches, seed, duration }) {
  const { binary, directory } = cluster;
  const scenario = {
    ...{ name: "background", seed, warmup_s: 15 + Math.ceil(matches / 1000) },
    ...{ duration_s: duration + 3000, drain_s: 10 },
    match_group: [{ count: matches, lifetime_s: [120, 1200], replay: true }],
    readers: { reads_per_s: Math.ceil(matches / 5), whole_match_fraction: 0.3 },
    writers: { writes_per_s: Math.min(200, Math.ceil(matches / 25)) },
  };
  await writeFile(`${directory}/load.toml`, stringify(scenario));
  const options = ["--profile", `${directory}/client.toml`, "--report", `${directory}/load.json`];
  const command = [binary, "bench", `${directory}/load.toml`, ...options];
  const child = cluster.spawnProcess(cluster.wrapLoadCommand(command), `${directory}/load.log`);
  await waitUntil(`${matches} background matches`, 180000, async () => {
    const leases = await client.listLeases();
    return leases.reduce((sum, lease) => sum + lease.delegationCount, 0) >= 0.9 * matches;
  });
  return child;
}

/** Creates clients of a separate principal, so that the background load has other queues. */
async function createClients(cluster, sockets) {
  const { directory } = cluster;
  const runCommand = cluster.runCommand.bind(cluster);
  const publicKey = await runCommand("key", "generate", `${directory}/audit.key`);
  const options = ["--key", publicKey, "--profile", `${directory}/admin.toml`];
  await runCommand("principal", "grant", "audit", `write:${KEY_PREFIX}`, ...options);
  const profile = await loadProfile(`${directory}/client.toml`);
  const settings = parse(await readFile(`${directory}/client.toml`, "utf8"));
  await writeFile(`${directory}/audit.toml`, stringify({ ...settings, key: "audit.key" }));
  const createSocket = (url) => {
    const socket = profile.createSocket(cluster.getProxyUrl(url, "default"));
    sockets.add(socket);
    socket.addEventListener("close", () => sockets.delete(socket));
    return socket;
  };
  const key = await readFile(`${directory}/audit.key`, "utf8");
  const createClient = (key, timeoutMs) => new Client({ ...profile, createSocket, key, timeoutMs });
  const createRouteClient = (route) => {
    const createSocket = (url) => profile.createSocket(cluster.getProxyUrl(url, route));
    return [route, new Client({ ...profile, createSocket, key })];
  };
  const { principals } = await fetchJson(
    `${cluster.voters[0].http}/v1/principals?key=${publicKey}`,
  );
  return {
    ownerId: principals[0].id,
    // Only an administrator gets the bytes of every transaction in a block.
    administratorToken: await runCommand("reader-token", "--profile", `${directory}/admin.toml`),
    routeClients: Object.fromEntries(cluster.impairedRoutes.map(createRouteClient)),
    keylessOptions: { ...profile, createSocket, key: undefined },
    client: createClient(key),
    otherClient: createClient(key),
    playerClient: createClient(),
    burstClient: createClient(key),
    holderClient: createClient(key),
    shortTimeoutClient: createClient(key, 2000),
  };
}

async function dropConnections(context, sockets) {
  const random = createRandom(`${context.seed}/connections`);
  while (!context.isStopping) {
    random.pick([...sockets])?.terminate();
    await sleep(1500);
  }
}

function startDeploymentWorkload(context, workerIndexes) {
  const zones = Object.fromEntries(context.cluster.nodes.map(({ name, zone }) => [name, zone]));
  context.recordEvent("zones", { zones });
  return [
    runColdRecords(context),
    ...workerIndexes.flatMap((index) => [
      ...[0, 1].map((offset) => runShows(context, 2 * index + offset)),
      runReplacements(context, index),
    ]),
  ];
}

async function runCluster(cluster, recordEvent, options, context) {
  // At any load, the snapshots are about as frequent as the default makes them at the peak.
  await cluster.start(
    options.executors,
    Math.max(1 << 20, Math.ceil((options.matches * 2 ** 28) / 40000)),
    options.matches <= MAX_PROXIED_MATCHES,
  );
  const sockets = new Set();
  Object.assign(context, await createClients(cluster, sockets), {
    ...{ cluster, recordEvent, seed: options.seed, profile: `${cluster.directory}/audit.toml` },
    ...{
      matches: options.matches,
      tableCount: options.tables,
      tables: [],
      currentTables: [],
      outcomeCursor: 0,
      sequences: {},
      isDeployment: options.deployment,
      nextBinary: options["upgrade-to"] && resolve(options["upgrade-to"]),
    },
  });
  const recordFailure = (error) =>
    recordEvent("failure", { message: error.stack, cause: error.cause?.message });
  const load = await startBackgroundLoad(context, options);
  const feeds = options.deployment ? new Feeds(context, await context.client.getHeight()) : null;
  const observers = [...startObservers(context), ...(feeds?.start() ?? [])];
  observers.forEach((task) => task.catch(recordFailure));
  const workerIndexes = [...Array(Math.ceil(options.tables / 6)).keys()];
  const writers = [
    ...startWorkload(context),
    ...workerIndexes.flatMap((index) =>
      [runMarkets, runPrograms, runEscrows, runSecrets].map((runWorker) =>
        runWorker(context, index),
      ),
    ),
    runRefusals(context),
    runBursts(context),
    ...cluster.impairedRoutes.map((route) => runRoute(context, route)),
    dropConnections(context, sockets),
    ...(options.deployment ? startDeploymentWorkload(context, workerIndexes) : []),
  ];
  const tasks = writers.map((task) => task.catch(recordFailure));
  await sleep(2000);
  const workload = Promise.all([...tasks, runSlotHolders(context).catch(recordFailure)]);
  await (options.deployment ? runDeploymentFaults : runFaults)(context, options.duration * 1000);
  context.isStopping = true;
  recordEvent("faults_ended", { matches: options.matches });
  if (!(await Promise.race([workload, sleep(120000)]))) {
    recordFailure(new Error("Requests have no outcome 120 s after the last fault"));
  }
  load.kill("SIGKILL");
  await recordFinalState(context);
  await feeds?.recordFinalState();
  recordEvent("final_state_recorded");
}

async function recordHistory(options, directory) {
  const output = createWriteStream(`${directory}/history.jsonl`);
  const context = {};
  const createRecorder = (isActive) => (type, fields) => {
    const event = { type, at: performance.now(), ...fields };
    if (isActive()) output.write(`${JSON.stringify(event)}\n`);
    return event;
  };
  // The observers outlive the run, and must not record the restored chain.
  const recordEvent = createRecorder(() => !context.isDone);
  const recordLateEvent = createRecorder(() => !output.writableEnded);
  const recordFailure = (error) =>
    recordLateEvent("failure", { message: error.stack, cause: error.cause?.message });
  recordEvent("run", { version: 3, ...options, unixMs: performance.timeOrigin });
  const ClusterType = options.deployment ? Deployment : Cluster;
  const cluster = new ClusterType(getBinaryPath(), `${directory}/cluster`, recordLateEvent);
  try {
    await runCluster(cluster, recordEvent, options, context);
    context.isDone = true;
    if (options.deployment) await restoreBackup({ ...context, recordEvent: recordLateEvent });
  } catch (error) {
    recordFailure(error);
  }
  context.isDone = true;
  await Promise.all([once(output.end(), "close"), cluster.stop()]);
}

async function checkFile(path) {
  const events = [];
  for await (const line of createInterface(createReadStream(path))) events.push(JSON.parse(line));
  if (!events.some(({ type }) => type === "final_state_recorded")) {
    const failures = events.filter(({ type }) => type === "failure");
    console.log("FAILED: the run ended before the final state that the checks need", failures);
    return false;
  }
  const { violations, summary } = checkHistory(events);
  console.log(summary);
  for (const [check, findings] of Object.entries(violations)) {
    console.log(`${findings.length > 0 ? "FAILED" : "ok    "} ${check}`, findings.length || "");
    findings.slice(0, 5).forEach((finding) => console.log(`  ${finding}`));
  }
  return Object.values(violations).every((findings) => findings.length === 0);
}

/**
 * Generates the deployment, and records its history in a copy of this process that has its own
 * namespaces. Node reads the certificate authority only when it starts.
 */
async function recordInNamespaces(options, directory) {
  const ca = await generateDeployment(getBinaryPath(), `${directory}/cluster`, options.executors);
  const env = { ...process.env, NODE_EXTRA_CA_CERTS: ca, [NAMESPACE_VARIABLE]: directory };
  const namespaces = ["--net", "--pid", "--fork", "--mount-proc", "--kill-child"];
  const command = [process.execPath, ...process.argv.slice(1)];
  const child = spawn("unshare", [...namespaces, ...command], { env, stdio: "inherit" });
  process.on("exit", () => child.kill("SIGKILL"));
  await once(child, "exit");
}

const options = parseOptions();
if (options.check) process.exit((await checkFile(options.check)) ? 0 : 1);
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
if (process.env[NAMESPACE_VARIABLE]) {
  await recordHistory(options, process.env[NAMESPACE_VARIABLE]);
  process.exit(0);
}
if (options.dir) await mkdir(options.dir);
const directory = resolve(options.dir ?? (await mkdtemp(`${tmpdir()}/leasehold-independent-`)));
await mkdir(`${directory}/cluster`);
await (options.deployment ? recordInNamespaces : recordHistory)(options, directory);
const hasPassed = await checkFile(`${directory}/history.jsonl`);
if (hasPassed && !options.dir) await rm(directory, { recursive: true });
else console.log(`The history and the logs are in ${directory}`);
process.exit(hasPassed ? 0 : 1);
