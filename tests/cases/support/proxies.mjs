/** Proxies that delay, limit or cut the links between nodes. */
import dgram from "node:dgram";
import { once } from "node:events";
import net from "node:net";
import { sleep } from "./case.mjs";
import { editToml } from "./cluster.mjs";

/** Relays the datagrams that arrive at the port of the TCP `server` to `targetAddress`, and their replies back. */
async function relayDatagrams(server, targetAddress, link) {
  const [targetHost, targetPort] = targetAddress.split(":");
  const createSocket = () => dgram.createSocket("udp4").on("error", () => {});
  const [listener, upstreams] = [createSocket(), new Map()];
  const transmit = (send) => setTimeout(() => link.isCut || send(), link.delayMs);
  listener.on("message", (request, { address, port }) => {
    const sender = `${address}:${port}`;
    if (!upstreams.has(sender)) {
      const forwardReply = (reply) => transmit(() => listener.send(reply, port, address));
      upstreams.set(sender, createSocket().on("message", forwardReply));
    }
    transmit(() => upstreams.get(sender).send(request, Number(targetPort), targetHost));
  });
  await once(listener.bind(server.address().port, server.address().address), "listening");
}

/** Returns the settings and the counters of a link. Its rates apply to each connection, which it closes after `maxUpBytes`. */
export function createLink() {
  return {
    isCut: false,
    downBytesPerS: Infinity,
    upBytesPerS: Infinity,
    delayMs: 0,
    maxUpBytes: Infinity,
    downBytes: 0,
    upBytes: 0,
  };
}

async function forwardBytes(source, target, link, direction) {
  let [delivery, idleTime, byteCount] = [Promise.resolve(), 0, 0];
  const countAllowedBytes = () => (direction === "up" ? link.maxUpBytes - byteCount : Infinity);
  try {
    for await (let chunk of source) {
      while (chunk.length > 0) {
        while (link.isCut) await sleep(10);
        const rate = link[`${direction}BytesPerS`];
        if (countAllowedBytes() <= 0) throw new Error("the connection has reached maxUpBytes");
        const part = chunk.subarray(0, Math.min(Math.ceil(rate / 100), countAllowedBytes()));
        byteCount += part.length;
        chunk = chunk.subarray(part.length);
        if (rate !== Infinity)
          await sleep(
            (idleTime = Math.max(idleTime, Date.now() - 20) + (1000 * part.length) / rate) -
              Date.now(),
          );
        link[`${direction}Bytes`] += part.length;
        const dueTime = Date.now() + link.delayMs;
        delivery = delivery.then(async () => {
          if (dueTime > Date.now()) await sleep(dueTime - Date.now());
          target.write(part);
        });
      }
    }
  } catch {
    // A reset is forwarded as a close.
  }
  await delivery;
  target.end();
}

/** Returns the proxy's address. The delay and the cut of `link` apply to datagrams too. */
export async function startProxy(address, link, proxyHost = "127.0.0.1") {
  const [host, port] = address.split(":");
  const server = net.createServer({ noDelay: true }, async (inbound) => {
    inbound.on("error", () => {});
    // The TCP handshake takes one round trip.
    if (link.delayMs > 0) await sleep(2 * link.delayMs);
    const outbound = net.connect({ host, port: Number(port), noDelay: true }).on("error", () => {});
    forwardBytes(inbound, outbound, link, "up");
    forwardBytes(outbound, inbound, link, "down");
  });
  await once(server.listen(0, proxyHost), "listening");
  await relayDatagrams(server, address, link);
  return `${proxyHost}:${server.address().port}`;
}

/** Routes the executor's links to the voters through proxies that follow the returned settings. */
export async function addLedgerProxies(executor, proxyHost) {
  const link = createLink();
  let voters;
  editToml(executor.config, (config) => (voters = config.voters));
  const addresses = await Promise.all(
    voters.map((address) => startProxy(address, link, proxyHost)),
  );
  editToml(executor.config, (config) => (config.voters = addresses));
  return link;
}

/** A lossless link whose bandwidth is shared equally by the connections that use it. */
export class SharedLink {
  bitsPerSecond = Infinity;
  #idleTime = 0;

  async transmitBytes(byteCount) {
    const now = performance.now();
    this.#idleTime = Math.max(this.#idleTime, now - 5) + (byteCount * 8000) / this.bitsPerSecond;
    if (this.#idleTime > now + 1) await sleep(this.#idleTime - now);
  }
}

/** Forwards TCP connections to `targetPort`, and returns the proxy's port. Each link is a `SharedLink` or undefined. */
export async function startSharedProxy(targetPort, linkToTarget, linkToSource) {
  const SLICE_BYTES = 8192;
  const copyBytes = async (input, output, link) => {
    for await (const chunk of input) {
      for (let offset = 0; offset < chunk.length && !output.destroyed; offset += SLICE_BYTES) {
        const slice = chunk.subarray(offset, offset + SLICE_BYTES);
        await link?.transmitBytes(slice.length);
        await new Promise((resolve) => output.write(slice, resolve));
      }
    }
  };
  const server = net.createServer({ noDelay: true }, (source) => {
    const target = net.connect({ port: targetPort, host: "127.0.0.1", noDelay: true });
    const closeSockets = () => [source, target].forEach((socket) => socket.destroy());
    [source, target].forEach((socket) => socket.on("error", closeSockets));
    copyBytes(source, target, linkToTarget).then(closeSockets, closeSockets);
    copyBytes(target, source, linkToSource).then(closeSockets, closeSockets);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}
