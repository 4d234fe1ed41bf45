// P4: the voters' disks pause for --stall-ms (3000) at every second block, and an executor is killed. No block takes
// more than the 3.5 s that the guarantees assume, so its records must be writable within 15 s.
// With --control the disks pause at every block, which makes the ledger slower.
import fs from "node:fs";
import { Transaction, getOption, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";

const MAX_BLOCK_MS = 3500;

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  enableDiskFaults(cluster);
  for (const node of cluster.voters) node.environment.DISK_DELAY_MS = "100";
  await cluster.startNodes();
  const client = await cluster.connect();
  const match = await client.delegate("match", { keys: ["score"], autoRevoke: false });
  setInterval(() => match.apply(new Transaction().add("score", 1)).catch(() => {}), 200);
  const setFault = (name, isEnabled) =>
    cluster.voters.forEach(({ faultDirectory }) =>
      isEnabled
        ? fs.writeFileSync(`${faultDirectory}/${name}`, "")
        : fs.rmSync(`${faultDirectory}/${name}`),
    );
  setFault("delay", true);
  await sleep(2000);
  const leader = await cluster.waitForLeader();
  const { term } = await cluster.getStatus(leader);
  const blockTimes = [];
  (async () => {
    for (let lastHeight; ; await sleep(10)) {
      const height = (await cluster.getStatus(leader))?.height;
      if (height === undefined || height === lastHeight) continue;
      lastHeight = height;
      blockTimes.push(performance.now());
      if (!isControl && blockTimes.length % 2 === 1) continue;
      // This lets the remaining voters finish the sync of the last block.
      await sleep(isControl ? 0 : 50);
      setFault("stall", true);
      await sleep(getOption("stall-ms", 3000));
      setFault("stall", false);
    }
  })();
  await waitUntil("4 blocks", 30000, () => blockTimes.length >= 4);
  await sleep(200);
  if ((await client.getDelegation("match")).end) throw new Error("the match ended before the kill");
  await cluster.stopNode(cluster.executors[0]);
  const [killTime, firstIndex] = [performance.now(), blockTimes.length];
  await waitUntil("the end", 60000, async () => (await client.getDelegation("match")).end);
  const seconds = (performance.now() - killTime) / 1000;
  const gaps = blockTimes
    .slice(firstIndex)
    .map((time, index) => Math.round(time - blockTimes[firstIndex + index - 1]));
  if (Math.max(...gaps) > MAX_BLOCK_MS || (await cluster.getStatus(leader)).term !== term)
    throw new Error(`an election, or a block above ${MAX_BLOCK_MS} ms: ${gaps}`);
  return {
    hasPassed: seconds <= 15,
    message: `the records were locked for ${seconds.toFixed(1)} s, with blocks of ${gaps.join(", ")} ms`,
  };
});
