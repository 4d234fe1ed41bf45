// A TCP proxy in front of each node of a cluster, for one client.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { loadProfile } from "../dist/node.js";

const SEGMENT_BYTES = 1460;

/** The connections to the ledger's nodes, or those to the executors. */
class Route {
  /** Limits each connection's responses. */
  bytesPerSecond = Infinity;
  /** "forward", "reset" or "ignore": what happens to a new connection. */
  mode = "forward";
  /** Replaces the port of a node with that of another. */
  redirections = new Map();
  attemptCount = 0;
  connections = new Set();

  /** The open connections stay open and carry nothing more, as behind a middlebox that forgot them. */
  dropConnections() {
    for (const connection of this.connections) connection.isDropped = true;
  }

  resetConnections() {
    for (const { client } of this.connections) client.destroy();
  }

  acceptConnection(client, port) {
    this.attemptCount++;
    client.setNoDelay().on("error", () => {});
    if (this.mode === "reset") return void client.resetAndDestroy();
    const server = connect(this.redirections.get(port) ?? port, "127.0.0.1").setNoDelay();
    const connection = { client, isDropped: this.mode === "ignore" };
    this.connections.add(connection);
    client.on("data", (bytes) => connection.isDropped || server.write(bytes));
    client.on("close", () => {
      this.connections.delete(connection);
      if (connection.isDropped) server.destroy();
      else server.end();
    });
    this.#forwardResponses(server, connection)
      .catch(() => {})
      .finally(() => connection.isDropped || client.end());
  }

  async #forwardResponses(server, connection) {
    for await (const bytes of server) {
      for (
        let offset = 0;
        offset < bytes.length && !connection.isDropped;
        offset += SEGMENT_BYTES
      ) {
        const segment = bytes.subarray(offset, offset + SEGMENT_BYTES);
        if (this.bytesPerSecond < Infinity)
          await sleep((1000 * segment.length) / this.bytesPerSecond);
        connection.client.write(segment);
      }
    }
  }
}

/** Returns the routes, and a `createSocket` that uses them. The proxies stop after the test. */
export async function startNetwork(context, { cluster, client }) {
  const { createSocket, ledgerUrls } = await loadProfile(cluster.profilePath);
  const [ledger, executors] = [new Route(), new Route()];
  const executorUrls = (await client.listLeases()).map(({ address }) => `ws://${address}`);
  const proxyPorts = new Map();
  for (const url of [...ledgerUrls, ...executorUrls]) {
    const route = ledgerUrls.includes(url) ? ledger : executors;
    const { port } = new URL(url);
    const proxy = createServer((socket) => route.acceptConnection(socket, Number(port)));
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    proxyPorts.set(port, proxy.address().port);
    context.after(() => {
      proxy.close();
      route.resetConnections();
    });
  }
  const createProxiedSocket = (text) => {
    const url = new URL(text);
    url.port = proxyPorts.get(url.port);
    return createSocket(url.href);
  };
  return { ledger, executors, createSocket: createProxiedSocket };
}
