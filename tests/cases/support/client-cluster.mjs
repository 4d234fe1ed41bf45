// Shared set-up of the cases. The working directory is a built checkout.
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createConnection, createServer } from "node:net";
import { dirname, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath, pathToFileURL } from "node:url";
import { promisify } from "node:util";

const importSdk = (file) => import(pathToFileURL(resolve("clients/typescript/dist", file)));
export const { Transaction, Client } = await importSdk("index.js");
export const { connect, loadProfile, DevCluster } = await importSdk("node.js");
export const BINARY = resolve("target/release/leasehold");
export const isControl = process.argv.includes("--control");
export { sleep, once };

/** Returns `{ value }`, `{ error }` or, after `timeoutMs`, `{ isPending: true }`. */
export function settle(promise, timeoutMs) {
  return Promise.race([
    Promise.resolve(promise).then(
      (value) => ({ value }),
      (error) => ({ error }),
    ),
    sleep(timeoutMs, { isPending: true }, { ref: false }),
  ]);
}

export function describeResult({ error, isPending }) {
  return isPending ? "pending" : error ? `${error.code}: ${error.message}` : "ok";
}

export async function waitUntil(subject, isDone, timeoutMs = 40_000) {
  for (const deadline = performance.now() + timeoutMs; !(await isDone()); await sleep(50))
    if (performance.now() > deadline) throw new Error(`waited ${timeoutMs} ms for ${subject}`);
}

export function recordEvents(handle) {
  const events = [];
  handle.addListener((event) => events.push(event));
  return events;
}

/**
 * The network path of one client. `ledger` and `executor` each have `dropsRequests`,
 * `dropsResponses` and `resetConnections()`. A connection that has lost a message stays silent.
 */
export async function createNetwork(cluster) {
  const profile = await loadProfile(cluster.profilePath);
  const createRoute = () => ({
    dropsRequests: false,
    dropsResponses: false,
    sockets: new Set(),
    resetConnections() {
      for (const socket of this.sockets) socket.terminate();
    },
    setPartitioned(isPartitioned) {
      this.dropsRequests = this.dropsResponses = isPartitioned;
    },
  });
  const [ledger, executor] = [createRoute(), createRoute()];
  const createSocket = (url) => {
    const route = url.endsWith("/v1/socket") ? ledger : executor;
    const socket = profile.createSocket(url);
    const [send, emit] = [socket.send.bind(socket), socket.emit.bind(socket)];
    let [hasLostRequest, hasLostResponse] = [false, false];
    socket.send = (bytes) => (hasLostRequest ||= route.dropsRequests) || send(bytes);
    socket.emit = (name, ...rest) =>
      (name === "message" && (hasLostResponse ||= route.dropsResponses)) || emit(name, ...rest);
    route.sockets.add(socket);
    socket.on("close", () => route.sockets.delete(socket));
    return socket;
  };
  return { ledger, executor, createSocket };
}

/** Runs `check`, which returns `[isPassed, message]`, on a new cluster, and exits. */
export async function runCase(clusterOptions, check) {
  let cluster, line;
  let exitCode = 2;
  const clients = [];
  try {
    cluster = await DevCluster.start(BINARY, clusterOptions);
    const createClient = async (options) =>
      clients[clients.push(await connect(cluster.profilePath, options)) - 1];
    const [isPassed, message] = await check({
      cluster,
      createClient,
      client: await createClient(),
    });
    [exitCode, line] = isPassed ? [0, `PASS: ${message}`] : [1, `FAIL: ${message}`];
  } catch (error) {
    line = `SET-UP FAILED: ${error.stack}`;
  }
  for (const client of clients) client.close();
  for (const { pid } of cluster?.nodes ?? []) {
    try {
      process.kill(pid, "SIGCONT");
    } catch {
      // The case has ended this node.
    }
  }
  await cluster?.stop();
  console.log(line);
  process.exit(exitCode);
}

export const runProgram = promisify(execFile);

/** Compiles the C file `name` of sdks/ against the checkout's library. Returns the program's path. */
export async function compileProgram(cluster, name) {
  const program = join(dirname(cluster.profilePath), "program");
  const library = resolve("target/release");
  const source = fileURLToPath(new URL(`../sdks/${name}`, import.meta.url));
  await runProgram("cc", [
    source,
    "-pthread",
    "-Iclients/c/include",
    `-L${library}`,
    "-lleasehold_ffi",
    `-Wl,-rpath,${library}`,
    "-o",
    program,
  ]);
  return program;
}

/** Starts a TCP proxy for each node, which delays both directions by half of `link.roundTripMs`. Returns a `createSocket`. */
export async function createDelayedNetwork(cluster, client, link) {
  const { createSocket, ledgerUrls } = await loadProfile(cluster.profilePath);
  const executorUrls = (await client.listLeases()).map(({ address }) => `ws://${address}`);
  const forwardBytes = (source, target) => {
    let queue = Promise.resolve();
    const enqueue = (action) =>
      (queue = Promise.all([queue, sleep(link.roundTripMs / 2)]).then(action));
    source.setNoDelay().on("error", () => {});
    source
      .on("data", (bytes) => enqueue(() => target.write(bytes)))
      .on("close", () => enqueue(() => target.end()));
  };
  const proxyPorts = new Map();
  for (const { port } of [...ledgerUrls, ...executorUrls].map((url) => new URL(url))) {
    const proxy = createServer((socket) => {
      const server = createConnection(Number(port), "127.0.0.1");
      forwardBytes(socket, server);
      forwardBytes(server, socket);
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    proxyPorts.set(port, proxy.address().port);
  }
  return (text) =>
    createSocket(Object.assign(new URL(text), { port: proxyPorts.get(new URL(text).port) }).href);
}
