// P4: with syncs of `--sync-ms` (700) on every voter, the chain commits blocks. The leader is then
// killed, and the four others must elect another. `--control` uses syncs of 100 ms.
import fs from "node:fs";
import { getOption, isControl, log, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";

await runCase(async () => {
  process.env.DISK_DELAY_MS = isControl ? 100 : getOption("sync-ms", 700);
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  enableDiskFaults(cluster);
  await cluster.startNodes();
  const leader = await cluster.waitForLeader();
  const followers = cluster.voters.filter((node) => node !== leader);
  followers
    .slice(0, getOption("slow-followers", 4))
    .forEach((node) => fs.writeFileSync(`${node.faultDirectory}/delay`, ""));
  await sleep(3000);
  log((await cluster.tryCommand("client", "put", "key", "1")).output);
  await cluster.stopNode(leader);
  const startTime = performance.now();
  const successor = await pollUntil(getOption("timeout-s", 60) * 1000, () =>
    cluster.findLeader(300),
  );
  const duration = ((performance.now() - startTime) / 1000).toFixed(1);
  log(await cluster.describeNodes());
  if (!successor) {
    followers.forEach((node) => fs.rmSync(`${node.faultDirectory}/delay`, { force: true }));
    await sleep(4000);
    log("4 s after the disks became fast:", await cluster.describeNodes());
  }
  return {
    hasPassed: Boolean(successor),
    message: `with syncs of ${process.env.DISK_DELAY_MS} ms, ${successor?.name ?? "no voter"} leads after ${duration} s`,
  };
});
