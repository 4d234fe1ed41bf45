// A read of records that a node has in memory does not wait for other clients' reads of its disk.
// 1. A chain has 32,768 records of 1 kB in its store. A follower restarts, so that it has cached none.
// 2. Each read of its disk takes 3 ms, as on a busy network volume. With --control it takes no time.
// 3. 16 SDK clients each read 1,024 records, which is 17 MB together.
// 4. Another client reads 100 records that it has read before, and then 1. Each must take under 1 s.
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import {
  Transaction,
  getOption,
  getTime,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { countMerges } from "../support/record-store.mjs";

const [CLIENT_COUNT, KEY_COUNT] = [getOption("clients", 16), getOption("keys", 1024)];
const listKeys = (first, length) =>
  Array.from({ length }, (_, index) => `record/${`${first + index}`.padStart(5, "0")}`);

await runCase({ timeoutMs: 200_000 }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, snapshotIntervalBytes: 4096 });
  const leader = await cluster.waitForLeader();
  const node = cluster.voters.find((voter) => voter !== leader);
  const client = await cluster.connect();
  for (let first = 0; first < 32_768; first += 512) {
    const transaction = new Transaction();
    for (const key of listKeys(first, 512)) transaction.put(key, randomBytes(1000));
    await client.write(transaction);
  }
  const mergeCount = countMerges(cluster, node);
  await waitUntil("2 merges", 90_000, () => countMerges(cluster, node) >= mergeCount + 2);
  const library = `${cluster.directory}/table-faults.so`;
  const source = fileURLToPath(new URL("../support/table-faults.c", import.meta.url));
  execFileSync("gcc", ["-shared", "-fPIC", "-O2", "-o", library, source]);
  node.environment = { LD_PRELOAD: library, TABLE_FAULT_DIRECTORY: cluster.directory };
  await cluster.stopNode(node, "SIGTERM");
  await cluster.startNodes([node]);
  const createReader = () => cluster.createClient({ ledgerUrls: [node.http] });
  const reader = createReader();
  const measureRead = async (keyCount) => {
    const startTime = getTime();
    await reader.read(listKeys(32_000, keyCount));
    return getTime() - startTime;
  };
  await measureRead(100);
  if (!isControl) fs.writeFileSync(`${cluster.directory}/slow`, "");

  for (let index = 0; index < CLIENT_COUNT; index++)
    createReader()
      .read(listKeys(KEY_COUNT * index, KEY_COUNT))
      .catch(() => {});
  await sleep(400);
  const durations = await Promise.all([measureRead(100), sleep(50).then(() => measureRead(1))]);
  return {
    hasPassed: durations.every((duration) => duration < 1),
    message: `the reads of 100 keys and of 1 key took ${durations.map((it) => it.toFixed(2)).join(" and ")} s`,
  };
});
