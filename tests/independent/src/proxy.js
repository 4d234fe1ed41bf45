/**
 * A worker thread with one TCP proxy per link. A link is healthy or has one of these conditions:
 * `cut` delivers nothing, not even a close; `cut_to_target` and `cut_to_source` do that in one direction,
 * and open no connection; `stale` cuts only the connections that were open when it began; `congested`
 * delays and limits each direction of each connection.
 */
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { parentPort, workerData as links } from "node:worker_threads";
import { sleep } from "./support.js";

const CONGESTED_BURST_BYTES = 8192;
const CONGESTED_INTERVAL_MS = 300;

const states = links.map(() => ({ condition: undefined, since: 0 }));
let changeWaiters = [];

async function waitUntilHealed({ state, openedAt, oneWayCuts }) {
  const cuts = ["cut", ...oneWayCuts];
  while (
    cuts.includes(state.condition) ||
    (state.condition === "stale" && openedAt < state.since)
  ) {
    await new Promise((resolve) => changeWaiters.push(resolve));
  }
}

async function forwardBytes(connection, source, target) {
  try {
    for await (let chunk of source) {
      while (chunk.length > 0) {
        await waitUntilHealed(connection);
        const isCongested = connection.state.condition === "congested";
        if (isCongested) await sleep(CONGESTED_INTERVAL_MS);
        const burst = isCongested ? chunk.subarray(0, CONGESTED_BURST_BYTES) : chunk;
        await new Promise((resolve) => target.write(burst, resolve));
        chunk = chunk.subarray(burst.length);
      }
    }
  } catch {
    // A reset is forwarded as a close.
  }
  await waitUntilHealed(connection);
  target.destroy();
}

const addresses = [];
for (const [linkIndex, { address, linkIndexBySource }] of links.entries()) {
  const [host, port] = address.split(":");
  const options = { noDelay: true, highWaterMark: 1 << 20 };
  const server = createServer(options, async (inbound) => {
    const state = states[linkIndexBySource?.[inbound.remoteAddress] ?? linkIndex];
    const connection = { state, openedAt: performance.now() };
    inbound.on("error", () => {});
    await waitUntilHealed({ ...connection, oneWayCuts: ["cut_to_target", "cut_to_source"] });
    const outbound = connect({ host, port: Number(port), ...options }).on("error", () => {});
    forwardBytes({ ...connection, oneWayCuts: ["cut_to_target"] }, inbound, outbound);
    forwardBytes({ ...connection, oneWayCuts: ["cut_to_source"] }, outbound, inbound);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  addresses.push(`127.0.0.1:${server.address().port}`);
}
parentPort.on("message", (conditions) => {
  for (const [linkIndex, condition] of conditions.entries()) {
    const state = states[linkIndex];
    if (state.condition !== condition)
      Object.assign(state, { condition, since: performance.now() });
  }
  changeWaiters.forEach((resolve) => resolve());
  changeWaiters = [];
});
parentPort.postMessage(addresses);
