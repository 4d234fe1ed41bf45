import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { connect, DevCluster, loadProfile } from "../dist/node.js";
import { executorResponse } from "../dist/wire/executor.js";
import { ledgerResponse } from "../dist/wire/ledger.js";
import { decodeValues, Writer } from "../dist/wire/postcard.js";

export const BINARY =
  process.env.LEASEHOLD_BINARY ??
  fileURLToPath(new URL("../../../target/release/leasehold", import.meta.url));

/** Starts a cluster that `stop` ends, together with the clients that it created. */
export async function startFixture(...options) {
  const cluster = await DevCluster.start(BINARY, options);
  const clients = [];
  const createClient = async (overrides) =>
    clients[clients.push(await connect(cluster.profilePath, overrides)) - 1];
  const stop = () => {
    for (const client of clients) client.close();
    return cluster.stop();
  };
  return { cluster, client: await createClient(), createClient, stop };
}

export async function findLeader(cluster) {
  for (;;) {
    for (const { name, role, http } of cluster.nodes) {
      const status =
        role === "ledger" &&
        (await fetch(`${http}/v1/status`).then(
          (response) => response.json(),
          () => null,
        ));
      if (status?.role === "leader") return name;
    }
    await sleep(100);
  }
}

export function waitForEvent(delegation, type) {
  return new Promise((resolve) =>
    delegation.addListener((event) => event.type === type && resolve(event)),
  );
}

/**
 * Returns a `createSocket` whose sockets pass each received message through `filter`, which returns
 * the message to deliver, or undefined to drop it.
 */
export async function createFilteredSocketFactory(cluster, filter) {
  const { createSocket } = await loadProfile(cluster.profilePath);
  return (url) => {
    const socket = createSocket(url);
    const codec = url.endsWith("/v1/socket") ? ledgerResponse : executorResponse;
    const emit = socket.emit.bind(socket);
    let isHandshake = true;
    socket.emit = (type, data, ...rest) => {
      if (type !== "message") return emit(type, data, ...rest);
      if (isHandshake) {
        isHandshake = false;
        return emit(type, data, ...rest);
      }
      const writer = new Writer();
      for (const message of decodeValues(codec, new Uint8Array(data))) {
        const filtered = filter(message, socket);
        if (filtered) codec.write(writer, filtered);
      }
      return emit(type, writer.takeBytes().slice().buffer, ...rest);
    };
    return socket;
  };
}
