/** Revokes while every voter's syncs are slow. */
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, getOption, getTime, settle, sleep, waitUntil } from "./case.mjs";
import { Cluster } from "./cluster.mjs";
import { enableDiskFaults } from "./disk-faults.mjs";
import { createNetwork } from "./network.mjs";
import { addLedgerProxies } from "./proxies.mjs";

const KEYS = Array.from({ length: 8 }, (_, index) => `record/${index}`);
/** The final checkpoint of `startLargeMatch` needs a minute at this rate. */
export const SLOW_UPLINK_BYTES_PER_S = 8000;

/** Returns the seconds from `startTime` until the delegation `match` has ended as revoked. */
export async function measureRevoke(client, startTime) {
  const getEnd = async () => (await client.getDelegation("match")).end;
  const end = await waitUntil("the end", 90_000, getEnd, { retriesErrors: true });
  const seconds = getTime() - startTime;
  if (end.reason !== "revoked") throw new Error(`end.reason is ${end.reason}, not revoked`);
  return seconds;
}

/** Its nodes are stopped. After `slowDownSyncs`, each sync of a voter takes `syncMs`. */
export async function createSlowDiskCluster(syncMs, executorCount) {
  const cluster = await Cluster.create({ executorCount, genesis: {} });
  enableDiskFaults(cluster);
  cluster.voters.forEach((node) => (node.environment.DISK_DELAY_MS = String(syncMs)));
  return cluster;
}

export function slowDownSyncs(cluster) {
  cluster.voters.forEach((node) => fs.writeFileSync(`${node.faultDirectory}/delay`, ""));
}

/** Starts the delegation `match` on the first executor, with 480 kB uncommitted. `links` lead to the voters. */
export async function startLargeMatch(cluster, options = {}) {
  const links = [];
  for (const executor of cluster.executors) links.push(await addLedgerProxies(executor));
  await cluster.startNodes();
  const client = await cluster.connect();
  const network = await createNetwork(cluster.profilePath);
  const writer = await cluster.connect({ createSocket: network.createSocket });
  const game = await writer.delegate("match", {
    keys: KEYS,
    checkpointIntervalMs: 60_000,
    ...options,
  });
  if (options.standby) await waitUntil("the standby", 30_000, () => game.standby);
  let applied;
  for (const key of KEYS)
    applied = await game.apply(new Transaction().put(key, randomBytes(60_000)));
  const { executor } = await client.getDelegation("match");
  const primaryLink = links[cluster.executors.findIndex(({ name }) => name === executor)];
  return { client, network, game, applied, links, primaryLink, primary: executor };
}

/** As `startLargeMatch`. It returns `--phase` (0 to 1, by default `phase`) of a sync after the publication of a slow block. */
async function startMatchAmidSlowBlocks(syncMs, options, phase = 0.1) {
  const cluster = await createSlowDiskCluster(syncMs, options.standby ? 2 : 1);
  const match = await startLargeMatch(cluster, options);
  slowDownSyncs(cluster);
  const minHeight = (await match.client.getHeight()) + 3;
  await waitUntil("3 blocks", 30_000, async () => (await match.client.getHeight()) >= minHeight);
  await sleep(getOption("phase", phase) * syncMs);
  return { cluster, ...match };
}

/** The only writer of a match loses all executors. Returns the case's result. */
export async function measureLostExecutor({ syncMs, hasSlowUplink, standby = false, phase }) {
  const { client, network, primaryLink } = await startMatchAmidSlowBlocks(
    syncMs,
    { standby },
    phase,
  );
  if (hasSlowUplink) primaryLink.upBytesPerS = SLOW_UPLINK_BYTES_PER_S;
  network.executor.setPartitioned(true);
  const seconds = await measureRevoke(client, getTime());
  return {
    hasPassed: seconds <= 15,
    message: `with syncs of ${syncMs} ms the records were locked for ${seconds.toFixed(1)} s after the cut`,
  };
}

/** Calls `startFault`, and revokes a match that has a standby. Returns the time until its end, and whether nothing was lost. */
export async function revokeProtectedMatch(syncMs, startFault) {
  const match = await startMatchAmidSlowBlocks(syncMs, { standby: true });
  await startFault(match);
  match.game.revoke().catch(() => {});
  const seconds = await measureRevoke(match.client, getTime());
  const isCommitted = "value" in (await settle(match.applied.committed, 15_000));
  const message = `with syncs of ${syncMs} ms the revoke took ${seconds.toFixed(1)} s, and the last transaction ${isCommitted ? "committed" : "did not commit"}`;
  return { seconds, isCommitted, message };
}
