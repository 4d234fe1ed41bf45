/** Revokes while every voter's syncs are slow. */
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, getTime, sleep, waitUntil } from "./case.mjs";
import { Cluster } from "./cluster.mjs";
import { enableDiskFaults } from "./disk-faults.mjs";
import { createNetwork } from "./network.mjs";
import { addLedgerProxies } from "./proxies.mjs";

/** Returns the seconds from `startTime` until the delegation `match` has ended as revoked. */
export async function measureRevoke(client, startTime) {
  const getEnd = async () => (await client.getDelegation("match")).end;
  const end = await waitUntil("the end", 90_000, getEnd, { retriesErrors: true });
  const seconds = getTime() - startTime;
  if (end.reason !== "revoked") throw new Error(`end.reason is ${end.reason}, not revoked`);
  return seconds;
}

/** The only writer of a match loses its executor. With `hasSlowUplink`, the final checkpoint needs a minute. Returns the case's result. */
export async function measureLostExecutor({ syncMs, hasSlowUplink }) {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  enableDiskFaults(cluster);
  cluster.voters.forEach((node) => (node.environment.DISK_DELAY_MS = String(syncMs)));
  const link = await addLedgerProxies(cluster.executors[0]);
  await cluster.startNodes();
  const client = await cluster.connect();
  const network = await createNetwork(cluster.profilePath);
  const writer = await cluster.connect({ createSocket: network.createSocket });
  const keys = Array.from({ length: 8 }, (_, index) => `record/${index}`);
  const game = await writer.delegate("match", { keys, checkpointIntervalMs: 60_000 });
  for (const key of keys) await game.apply(new Transaction().put(key, randomBytes(60_000)));
  cluster.voters.forEach((node) => fs.writeFileSync(`${node.faultDirectory}/delay`, ""));
  await sleep(2 * syncMs + 1000);
  if (hasSlowUplink) link.upBytesPerS = 8000;
  network.executor.setPartitioned(true);
  const startTime = getTime();
  const seconds = await measureRevoke(client, startTime);
  return {
    hasPassed: seconds <= 15,
    message: `with syncs of ${syncMs} ms the records were locked for ${seconds.toFixed(1)} s after the cut`,
  };
}
