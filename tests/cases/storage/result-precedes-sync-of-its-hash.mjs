// A node must show a block's result only once a voter has stored its hash, or voters that all restart could
// agree on another result. Syncs of `published-digest` block on every voter, and a client then writes.
// With --control no sync blocks.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import {
  TIMEOUT,
  Transaction,
  isControl,
  runCase,
  sleep,
  waitUntil,
  withTimeout,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const library = `${cluster.directory}/disk-faults.so`;
  const source = fileURLToPath(new URL("../support/disk-faults.c", import.meta.url));
  execFileSync("cc", ["-shared", "-fPIC", "-o", library, source]);
  const env = {
    ...process.env,
    LD_PRELOAD: library,
    DISK_FAULT_DIRECTORY: cluster.directory,
    DISK_FAULT_FILE: "published-digest",
  };
  cluster.voters.forEach((node) => (node.environment = env));
  await cluster.startNodes();
  const client = await cluster.connect();
  const readHashes = () =>
    cluster.voters.map((node) => fs.readFileSync(`${node.data_dir}/published-digest`)).join();

  if (!isControl) {
    fs.writeFileSync(`${cluster.directory}/stall`, "");
    await waitUntil(
      "every voter's sync blocks",
      60_000,
      async () => {
        const hashes = readHashes();
        await sleep(5000);
        return readHashes() === hashes;
      },
      { retriesErrors: true },
    );
  }
  const oldHashes = readHashes();
  const result = await withTimeout(client.write(new Transaction().put("key", "value")), 20_000);
  if (result === TIMEOUT) return { hasPassed: !isControl, message: "the write is not confirmed" };
  await sleep(2000);
  const hasPassed = readHashes() !== oldHashes;
  return {
    hasPassed,
    message: `the write is confirmed, and ${hasPassed ? "a" : "no"} voter has recorded a hash since it began`,
  };
});
