/** A worker thread with one TCP proxy per link. A cut link delivers nothing, not even a close. */
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { parentPort, workerData as links } from "node:worker_threads";

let cutLinks = new Set();
let healWaiters = [];

async function waitUntilHealed(linkIndex) {
  while (cutLinks.has(linkIndex)) await new Promise((resolve) => healWaiters.push(resolve));
}

async function forwardBytes(linkIndex, source, target) {
  try {
    for await (const chunk of source) {
      await waitUntilHealed(linkIndex);
      await new Promise((resolve) => target.write(chunk, resolve));
    }
  } catch {
    // A reset is forwarded as a close.
  }
  await waitUntilHealed(linkIndex);
  target.destroy();
}

const addresses = [];
for (const [linkIndex, { address }] of links.entries()) {
  const [host, port] = address.split(":");
  const options = { noDelay: true, highWaterMark: 1 << 20 };
  const server = createServer(options, async (inbound) => {
    inbound.on("error", () => {});
    await waitUntilHealed(linkIndex);
    const outbound = connect({ host, port: Number(port), ...options }).on("error", () => {});
    forwardBytes(linkIndex, inbound, outbound);
    forwardBytes(linkIndex, outbound, inbound);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  addresses.push(`127.0.0.1:${server.address().port}`);
}
parentPort.on("message", (linkIndexes) => {
  cutLinks = new Set(linkIndexes);
  healWaiters.forEach((resolve) => resolve());
  healWaiters = [];
});
parentPort.postMessage(addresses);
