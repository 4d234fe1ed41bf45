// The syncs of a follower's record store never return, while those of its log do. A client changes 900 MB, which is
// over three times what a leader may leave unmerged at a memory limit of 1 GiB. The follower must stop executing blocks
// instead of keeping all of that in memory, and must catch up afterwards. `--control` does not stall the store. It takes 3 minutes.
import fs from "node:fs";
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";

const WRITE_COUNT = 220;

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  enableDiskFaults(cluster);
  for (const node of cluster.voters) node.environment.DISK_FAULT_FILE = "/store-";
  await cluster.startNodes(cluster.voters);
  await cluster.runCommand("admin", "quota", "--chain", "1GiB", "--memory");
  const leader = await cluster.waitForLeader();
  const follower = cluster.voters.find((node) => node !== leader);
  const stallPath = `${follower.faultDirectory}/stall`;
  if (!isControl) fs.writeFileSync(stallPath, "");

  const client = await cluster.connect({ timeoutMs: 55_000 });
  const keys = Array.from({ length: 64 }, (_, index) => `record/${index}`);
  const createRecord = (key) => client.write(new Transaction().put(key, new Uint8Array(64_000)));
  await Promise.all(keys.map(createRecord));
  for (let index = 0; index < WRITE_COUNT; index++)
    await client.write(
      keys.reduce((transaction, key) => transaction.add(key, 1), new Transaction()),
    );

  const getHeight = async (node) => (await cluster.getStatus(node)).height;
  const [height, followerHeight] = await Promise.all([leader, follower].map(getHeight));
  const message = `the follower was ${height - followerHeight} blocks behind, with ${cluster.getPeakMebibytes(follower)} MiB`;
  const violations = isControl || followerHeight + 40 < height ? [] : [message];
  fs.rmSync(stallPath, { force: true });
  await waitUntil("the catch-up", 60_000, async () => (await getHeight(follower)) >= height);
  return createVerdict(violations, message);
});
