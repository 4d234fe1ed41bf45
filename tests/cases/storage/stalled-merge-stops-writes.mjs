// Bug 333. The syncs of the leader's record store never return, while those of its log do. A client changes 400 MB,
// which exceeds what a leader may leave unmerged at a memory limit of 1 GiB. The other voters are healthy, so every
// write must complete. `--control` does not stall the store. It takes 1.5 minutes.
import fs from "node:fs";
import { Transaction, describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";

const WRITE_COUNT = 100;
/** Exceeds the 80 blocks after which a leader hands over. */
const TIMEOUT_MS = 55_000;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  enableDiskFaults(cluster);
  for (const node of cluster.voters) node.environment.DISK_FAULT_FILE = "/store-";
  await cluster.startNodes(cluster.voters);
  await cluster.runCommand("admin", "quota", "--chain", "1GiB", "--memory");
  const leader = await cluster.waitForLeader();
  if (!isControl) fs.writeFileSync(`${leader.faultDirectory}/stall`, "");

  const client = await cluster.connect({ timeoutMs: TIMEOUT_MS });
  const keys = Array.from({ length: 64 }, (_, index) => `record/${index}`);
  const createRecord = (key) => client.write(new Transaction().put(key, new Uint8Array(64_000)));
  await Promise.all(keys.map(createRecord));
  for (let index = 0; index < WRITE_COUNT; index++) {
    const transaction = new Transaction();
    for (const key of keys) transaction.add(key, 1);
    const result = await settle(client.write(transaction), TIMEOUT_MS);
    if (!("value" in result))
      return { hasPassed: false, message: `write ${index}: ${describeResult(result)}` };
  }
  return { hasPassed: true, message: `all writes completed: ${await cluster.describeNodes()}` };
});
