// A write of 180 kB takes 9 s on an uplink of 20 kB/s, which is above the minimum rate (docs/reference/connections.md).
// A proxy behind that link forwards only complete WebSocket frames, so the node reports no progress.
// The write must complete. With --control the proxy forwards each byte at once.
import { createConnection, createServer } from "node:net";
import { once } from "node:events";
import {
  Transaction,
  describeResult,
  isControl,
  loadProfile,
  runCase,
  settle,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const BYTES_PER_MS = 20;

/** Returns the length of the masked frame that starts `bytes`, or Infinity if its header is incomplete. */
function getFrameLength(bytes) {
  if (bytes.length < 6) return Infinity;
  const length = bytes[1] & 127;
  if (length < 126) return 6 + length;
  if (length === 126) return 8 + bytes.readUInt16BE(2);
  return bytes.length < 10 ? Infinity : 14 + Number(bytes.readBigUInt64BE(2));
}

function forwardConnection(socket, port) {
  const server = createConnection(port, "127.0.0.1");
  let [queued, received] = [Buffer.alloc(0), Buffer.alloc(0)];
  let [isUpgraded, lastTime] = [false, performance.now()];
  server.on("error", () => {}).once("data", () => (isUpgraded = true));
  server.pipe(socket);
  socket.on("error", () => {}).on("data", (bytes) => (queued = Buffer.concat([queued, bytes])));
  const timer = setInterval(() => {
    const now = performance.now();
    const chunk = queued.subarray(0, Math.round((now - lastTime) * BYTES_PER_MS));
    [queued, lastTime] = [queued.subarray(chunk.length), now];
    if (isControl || !isUpgraded) return server.write(chunk);
    received = Buffer.concat([received, chunk]);
    for (let length; (length = getFrameLength(received)) <= received.length;) {
      server.write(received.subarray(0, length));
      received = received.subarray(length);
    }
  }, 50);
  socket.on("close", () => {
    clearInterval(timer);
    server.destroy();
  });
}

await runCase(async () => {
  const cluster = await Cluster.start();
  const { createSocket, ledgerUrls } = await loadProfile(cluster.profilePath);
  const proxyPorts = new Map();
  for (const { port } of ledgerUrls.map((url) => new URL(url))) {
    const proxy = createServer((socket) => forwardConnection(socket, Number(port)));
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    proxyPorts.set(port, proxy.address().port);
  }
  const writer = await cluster.connect({
    createSocket: (text) =>
      createSocket(Object.assign(new URL(text), { port: proxyPorts.get(new URL(text).port) }).href),
  });
  await writer.write(new Transaction().add("counter", 1));
  const transaction = new Transaction();
  for (const key of ["a", "b", "c"]) transaction.put(key, new Uint8Array(60_000));
  const startTime = performance.now();
  const result = await settle(writer.write(transaction), 60_000);
  const latencyMs = Math.round(performance.now() - startTime);
  return {
    hasPassed: "value" in result,
    message: `the write after ${latencyMs} ms: ${describeResult(result)}`,
  };
});
