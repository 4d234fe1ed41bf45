import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { connect, DevCluster } from "../dist/node.js";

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

export async function waitUntil(subject, isDone, timeoutMs = 60_000) {
  for (const deadline = performance.now() + timeoutMs; !(await isDone()); await sleep(20))
    if (performance.now() > deadline) throw new Error(`waited ${timeoutMs} ms for ${subject}`);
}

export function waitForEvent(delegation, type) {
  return new Promise((resolve) =>
    delegation.addListener((event) => event.type === type && resolve(event)),
  );
}
