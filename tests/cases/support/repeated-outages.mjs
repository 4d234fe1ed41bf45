/** Restarts all voters after every block. */
import { isControl, sleep } from "./case.mjs";

const MAX_LOCKED_MS = 15_000;

/**
 * Passes if the delegation `match` ends within 15 s of the time in which three voters have recovered.
 * With --control it restarts no voter.
 */
export async function checkEndAmidOutages(cluster, client) {
  let [availableMs, sampleTime, wasAvailable, height] = [0, performance.now(), true, 0];
  for (; availableMs <= MAX_LOCKED_MS; await sleep(20)) {
    const statuses = await Promise.all(cluster.voters.map((voter) => cluster.getStatus(voter)));
    const isAvailable =
      statuses.filter((status) => status && status.role !== "recovering").length >= 3;
    const now = performance.now();
    if (wasAvailable && isAvailable) availableMs += now - sampleTime;
    [sampleTime, wasAvailable] = [now, isAvailable];
    const leader = statuses.find((status) => status?.role === "leader");
    if (!leader || leader.height <= height) continue;
    height = leader.height;
    if ((await client.getDelegation("match")).end) break;
    if (isControl) continue;
    await Promise.all(cluster.voters.map((voter) => cluster.stopNode(voter)));
    cluster.voters.forEach((voter) => cluster.startNode(voter));
    wasAvailable = false;
  }
  return {
    hasPassed: availableMs <= MAX_LOCKED_MS,
    message: `the records were locked for at least ${(availableMs / 1000).toFixed(1)} s of availability, until height ${height}`,
  };
}
