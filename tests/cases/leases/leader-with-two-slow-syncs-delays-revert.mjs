// P4: all syncs take 4.2 s. Only the followers' disks have been slow before, so only they have a tail copy, and the
// leader needs two syncs for an entry. An executor is killed, and its records must be writable within 15 s.
// --control gives the leader a tail copy too.
import fs from "node:fs";
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  enableDiskFaults(cluster);
  for (const voter of cluster.voters) voter.environment.DISK_DELAY_MS = "4200";
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.delegate("match", { keys: ["score"] });
  const leader = await cluster.waitForLeader();
  for (const voter of cluster.voters.filter((voter) => isControl || voter !== leader))
    await waitUntil(`the tail copy of ${voter.name}`, 60_000, async () => {
      fs.writeFileSync(`${voter.faultDirectory}/stall`, "");
      await sleep(600);
      fs.rmSync(`${voter.faultDirectory}/stall`);
      await sleep(400);
      return fs.existsSync(`${voter.data_dir}/tail-copy`);
    });
  await sleep(2000);
  for (const voter of cluster.voters) fs.writeFileSync(`${voter.faultDirectory}/delay`, "");
  await sleep(15_000);
  await cluster.stopNode(cluster.executors[0]);
  const killTime = performance.now();
  await waitUntil("the end", 90_000, async () => (await client.getDelegation("match")).end);
  const seconds = (performance.now() - killTime) / 1000;
  return { hasPassed: seconds <= 15, message: `locked for ${seconds.toFixed(1)} s` };
});
