// A client whose leader has not answered for 1 s sends its transactions through another voter (SDK-18). The client
// writes a record of 60 kB twice a second over loopback. Then its path to the leader drops everything, while the
// other four voters stay reachable and blocks commit. A small write must still complete.
// With --connection only the open connection is dropped, and a new one would work.
// With --control the records have 6 kB.
import { once } from "node:events";
import { createConnection, createServer } from "node:net";
import {
  Transaction,
  describeResult,
  isControl,
  loadProfile,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const RECORD_BYTES = isControl ? 6000 : 60_000;
const WRITE_INTERVAL_MS = 500;
const MAX_LATENCY_MS = 20_000;

async function findLeaderPort(cluster) {
  for (const { http } of cluster.nodes.filter(({ role }) => role === "ledger")) {
    const { role } = await (await fetch(`${http}/v1/status`)).json();
    if (role === "leader") return new URL(http).port;
  }
  throw new Error("no voter leads");
}

/** Returns the proxy's port, and a function after which it discards the bytes of both directions. */
async function startProxy(targetPort) {
  const connections = [];
  let isPartitioned = false;
  const proxy = createServer((socket) => {
    const connection = { isDropped: isPartitioned };
    connections.push(connection);
    const server = createConnection(Number(targetPort), "127.0.0.1");
    for (const [source, target] of [
      [socket, server],
      [server, socket],
    ]) {
      source.setNoDelay().on("error", () => {});
      source.on("data", (bytes) => connection.isDropped || target.write(bytes));
      source.on("close", () => connection.isDropped || target.end());
    }
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const dropTraffic = () => {
    isPartitioned = !process.argv.includes("--connection");
    for (const connection of connections) connection.isDropped = true;
  };
  return { port: proxy.address().port, dropTraffic };
}

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const leaderPort = await findLeaderPort(cluster);
  const { port, dropTraffic } = await startProxy(leaderPort);
  const { createSocket } = await loadProfile(cluster.profilePath);
  const writer = await cluster.connect({
    createSocket: (text) => {
      const url = new URL(text);
      return createSocket(url.port === leaderPort ? Object.assign(url, { port }).href : text);
    },
  });
  await writer.write(new Transaction().add("counter", 1));
  const saveRecord = () =>
    writer.write(new Transaction().put("save", new Uint8Array(RECORD_BYTES)));
  setInterval(() => saveRecord().catch(() => {}), WRITE_INTERVAL_MS);
  await sleep(3000);

  dropTraffic();
  await sleep(2000);
  const [startHeight, startTime] = [await client.getHeight(), performance.now()];
  const result = await settle(writer.write(new Transaction().add("counter", 1)), 45_000);
  const latencyMs = Math.round(performance.now() - startTime);
  const blockCount = (await client.getHeight()) - startHeight;
  if ((await findLeaderPort(cluster)) !== leaderPort) throw new Error("the leader has changed");
  return {
    hasPassed: "value" in result && latencyMs <= MAX_LATENCY_MS,
    message: `a small write after ${latencyMs} ms, in which ${blockCount} blocks committed: ${describeResult(result)}`,
  };
});
