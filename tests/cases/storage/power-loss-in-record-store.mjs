// A follower loses power at every sync of its record store's creation, a merge, a compaction, a transfer and the
// migration of a whole snapshot. Its data directory is an ext4 image. The node stops itself before each of those syncs,
// and a copy of the image is then the disk after a power loss, without any unsynced write. Each copy must load, pass
// the scrub, and replay to a height no lower than that of the copy before it. It takes 2 minutes.
// `--skip-syncs` makes the store's syncs do nothing, and must fail. Needs mkfs.ext4 and loop devices.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { crc32 } from "node:zlib";
import {
  BINARY,
  Transaction,
  createVerdict,
  hasFlag,
  log,
  runCase,
  runProgram,
  runShell,
  waitUntil,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { listTables } from "../support/record-store.mjs";

function isStopped(pid) {
  const hasStopped = (thread) =>
    /^State:\s+T/m.test(fs.readFileSync(`/proc/${pid}/task/${thread}/status`, "utf8"));
  try {
    return fs.readdirSync(`/proc/${pid}/task`).every(hasStopped);
  } catch {
    // A thread has ended since the listing.
    return false;
  }
}

/** Returns the file `snapshot` as 0.1.0 writes it. `header` begins as that of any snapshot of the chain. */
function encodeWholeSnapshot(header, { term, index }, state) {
  const encodeInteger = (value) => Buffer.from(Uint32Array.of(value).buffer);
  const position = Buffer.from(BigUint64Array.of(BigInt(term), BigInt(index)).buffer);
  const fields = Buffer.concat([header.subarray(0, 20), position]);
  const encodeChunk = (chunk, number) => [
    encodeInteger(chunk.length),
    encodeInteger(crc32(Buffer.concat([encodeInteger(number), chunk]))),
    chunk,
  ];
  const chunks = [state, Buffer.alloc(0)].flatMap(encodeChunk);
  return Buffer.concat([fields, encodeInteger(crc32(fields)), ...chunks]);
}

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, snapshotIntervalBytes: 200_000 });
  enableDiskFaults(cluster);
  const node = cluster.voters.at(-1);
  const [image, copy, copyDirectory, copyConfig, backup] = [
    "disk.img",
    "copy.img",
    "copy",
    "config/copy.toml",
    "copy.backup",
  ].map((name) => `${cluster.directory}/${name}`);
  // With this commit interval, only the node's syncs write the journal.
  runShell(`set -e; truncate -s 128M ${image}; mkdir ${copyDirectory}
    mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 -d ${node.data_dir} ${image}
    mount -o loop,commit=900 ${image} ${node.data_dir}`);
  process.prependListener("exit", () => runShell(`umount -l ${node.data_dir}`));
  fs.copyFileSync(node.config, copyConfig);
  editToml(copyConfig, (config) => (config.data_dir = copyDirectory));

  const saveBackup = async (config) => {
    fs.rmSync(backup, { force: true });
    const parameters = ["ledger", "--config", config, "--save-backup", backup];
    const { stdout } = await runProgram(BINARY, parameters);
    const [, height, term, index] = /height (\d+) .* term (\d+), index (\d+)/.exec(stdout);
    return { height: Number(height), term, index };
  };
  const violations = [];
  let minHeight = 0;
  /** Checks the disk at each sync of the node until `hasEnded` holds. */
  const checkPowerLosses = async (phase, hasEnded) => {
    let lossCount = 0;
    const checkNextLoss = async () => {
      if (!isStopped(node.pid)) return hasEnded();
      runShell(`cp --sparse=always ${image} ${copy}`);
      cluster.signalNode(node, "SIGCONT");
      lossCount += 1;
      runShell(`mount -o loop ${copy} ${copyDirectory}`);
      try {
        const { height } = await saveBackup(copyConfig);
        if (height < minHeight) throw new Error(`height ${height} follows ${minHeight}`);
        minHeight = height;
      } catch (error) {
        violations.push(`loss ${lossCount} of the ${phase}: ${error.message.trim()}`);
      }
      runShell(`umount ${copyDirectory}; rm ${copy}`);
    };
    await waitUntil(`the end of the ${phase}`, 200_000, checkNextLoss, { intervalMs: 2 });
    if (lossCount === 0) throw new Error(`the ${phase} had no sync`);
    log(`${lossCount} power losses in the ${phase}, up to height ${minHeight}`);
  };
  const countLines = (pattern, target = node) => cluster.searchLogs(pattern, [target]).length;
  const checkNextMerge = async (phase, startMerge) => {
    const mergeCount = countLines(/merged the changes/);
    await startMerge();
    await checkPowerLosses(phase, () => countLines(/merged the changes/) > mergeCount);
  };

  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  if ((await cluster.waitForLeader()) === node)
    await cluster.runCommand("admin", "transfer-leadership", "--to", cluster.voters[0].name);
  let round = 0;
  // Each round replaces most records of the last one, and deletes one. The state has under 1 MiB.
  const writeRecords = () => {
    const transaction = new Transaction().delete(`record/${round++}`);
    for (let index = round; index < round + 8; index++)
      transaction.put(`record/${index}`, randomBytes(50_000));
    return client.write(transaction);
  };
  const restartNode = async (changeDisk = async () => {}) => {
    await cluster.stopNode(node);
    await changeDisk();
    cluster.startNode(node);
  };
  for (const name of hasFlag("skip-syncs") ? ["freeze", "skip"] : ["freeze"])
    fs.writeFileSync(`${node.faultDirectory}/${name}`, "");

  await checkNextMerge("creation", writeRecords);
  await checkNextMerge("merge", writeRecords);
  // A start repeats the last merge, which adds a table until a compaction joins them.
  for (let count = 0; listTables(node).length > count;) {
    count = listTables(node).length;
    await checkNextMerge("repeated merge and compaction", restartNode);
  }

  const fetchCount = countLines(/fetching a snapshot/);
  await restartNode(async () => {
    const leader = await cluster.waitForLeader();
    const mergeCount = countLines(/merged the changes/, leader);
    for (let count = 0; count < 4; count++) await writeRecords();
    const hasMerged = () => countLines(/merged the changes/, leader) > mergeCount;
    await waitUntil("the leader's next restart point", 60_000, hasMerged);
  });
  await checkPowerLosses("transfer", () => cluster.isReady(node));
  if (countLines(/fetching a snapshot/) === fetchCount) throw new Error("the log was sufficient");

  const snapshotPath = `${node.data_dir}/snapshot`;
  await checkNextMerge("migration", () =>
    restartNode(async () => {
      const position = await saveBackup(node.config);
      const [header, state] = [snapshotPath, backup].map((path) => fs.readFileSync(path));
      fs.writeFileSync(snapshotPath, encodeWholeSnapshot(header, position, state));
      runShell(`rm -r ${node.data_dir}/store-*; sync -f ${node.data_dir}`);
    }),
  );
  await checkNextMerge("start after the migration", restartNode);
  const migrationCount = countLines(/migrating the snapshot/);
  if (migrationCount !== 1) violations.push(`the node migrated ${migrationCount} times`);
  violations.push(...cluster.searchLogs(/corrupt|differ/, [node]));
  return createVerdict(violations, "every disk had a whole state and its log");
});
