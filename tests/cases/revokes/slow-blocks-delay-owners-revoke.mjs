// Every voter's syncs take 1.5 s, and an owner revokes a match whose executor renews its lease, but whose uplink needs
// a minute for the final checkpoint. The records must be writable within 15 s. --control uses syncs of 100 ms.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";
import { measureRevoke } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const syncMs = isControl ? "100" : "1500";
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  enableDiskFaults(cluster);
  cluster.voters.forEach((node) => (node.environment.DISK_DELAY_MS = syncMs));
  const link = await addLedgerProxies(cluster.executors[0]);
  await cluster.startNodes();
  const client = await cluster.connect();
  const keys = Array.from({ length: 8 }, (_, index) => `record/${index}`);
  const game = await client.delegate("match", { keys });
  cluster.voters.forEach((node) => fs.writeFileSync(`${node.faultDirectory}/delay`, ""));
  await sleep(4000);
  link.upBytesPerS = 8000;
  for (const key of keys) await game.apply(new Transaction().put(key, randomBytes(60_000)));
  const [startHeight, startTime] = [await client.getHeight(), getTime()];
  game.revoke().catch(() => {});
  const seconds = await measureRevoke(client, startTime);
  return {
    hasPassed: seconds <= 15,
    message: `with syncs of ${syncMs} ms the records were locked for ${seconds.toFixed(1)} s and ${(await client.getHeight()) - startHeight} blocks after the revoke`,
  };
});
