// P4: an executor is killed. After every new block all voters are killed and restarted.
// The records must be writable within 15 s of the time in which three voters have recovered.
// --control restarts no voter.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MAX_LOCKED_MS = 15_000;

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.delegate("match", { keys: ["score"] });
  await cluster.stopNode(cluster.executors[0]);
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
});
