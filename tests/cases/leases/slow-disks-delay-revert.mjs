// Every voter's syncs take SYNC_MS (1100), the ledger keeps committing, and an executor is killed.
// Its records must be writable within 15 s. --control uses syncs of 100 ms.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const syncMs = isControl ? "100" : (process.env.SYNC_MS ?? "1100");
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const library = `${cluster.directory}/disk-faults.so`;
  execFileSync("cc", [
    "-shared",
    "-fPIC",
    "-o",
    library,
    fileURLToPath(new URL("../support/disk-faults.c", import.meta.url)),
  ]);
  const env = {
    ...process.env,
    LD_PRELOAD: library,
    DISK_FAULT_DIRECTORY: cluster.directory,
    DISK_DELAY_MS: syncMs,
  };
  cluster.voters.forEach((node) => (node.environment = env));
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"] });
  setInterval(() => game.apply(new Transaction().add("score", 1)), 200);
  fs.writeFileSync(`${cluster.directory}/delay`, "");
  await sleep(12000);
  if ((await client.getDelegation("match")).end)
    return { hasPassed: false, message: "the match ended before the kill" };
  const [startHeight, leader] = [await client.getHeight(), await cluster.findLeader()];
  await cluster.stopNode(cluster.executors[0], "SIGKILL");
  const startTime = Date.now();
  await waitUntil("the end", 90000, async () => (await client.getDelegation("match")).end, {
    retriesErrors: true,
  }).catch(() => {});
  const seconds = (Date.now() - startTime) / 1000;
  return {
    hasPassed: seconds <= 15,
    message: `with syncs of ${syncMs} ms the records were locked for ${seconds} s and ${(await client.getHeight()) - startHeight} blocks; same leader: ${leader === (await cluster.findLeader())}`,
  };
});
