// An archive without a peer loses power 20 times, while it stores and expires changes. Its data directory is an ext4
// image, and a copy of that is the disk after a power loss, without any unsynced write. The archive restarts on each
// copy. It must keep its one history, end with the changes of an undisturbed archive, and still produce a backup of a
// past height. It takes 2 minutes. Needs mkfs.ext4 and loop devices.
import { randomBytes, randomInt } from "node:crypto";
import fs from "node:fs";
import { isDeepStrictEqual } from "node:util";
import {
  Transaction,
  createVerdict,
  runCase,
  runShell,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { fetchJson } from "../support/http.mjs";

const LOSS_COUNT = 20;

const fetchPage = (node, path) => fetchJson(`${node.http}/v1/${path}`, 10_000);

await runCase(async () => {
  const options = { executorCount: 1, archiveCount: 2, snapshotIntervalBytes: 50_000, genesis: {} };
  const cluster = await Cluster.create(options);
  const [node, reference] = cluster.archives;
  editToml(node.config, (config) => {
    config.archives = config.archives.filter(({ index }) => index === config.index);
    Object.assign(config, {
      history_retention: "30s",
      max_history_bytes: 1_500_000,
      block_retention: "20s",
    });
  });
  const [image, copy] = ["disk.img", "copy.img"].map((name) => `${cluster.directory}/${name}`);
  // With these options, only the node's syncs write the journal and the files.
  const mountImage = `mount -o loop,commit=900,noauto_da_alloc ${image} ${node.data_dir}`;
  runShell(`set -e; truncate -s 512M ${image}; mkdir ${node.data_dir}
    mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 ${image}; ${mountImage}`);
  process.prependListener("exit", () => runShell(`umount -l ${node.data_dir}`));
  const countStarts = () => cluster.searchLogs(/started the history/, [node]).length;
  const expectedStartCount = countStarts() + 1;
  await cluster.startNodes(cluster.nodes, 90_000);

  const client = await cluster.connect();
  let isWriting = true;
  const writing = (async () => {
    while (isWriting) {
      const transaction = new Transaction().delete(`item/${randomInt(50)}`);
      for (let count = 0; count < 10; count++)
        transaction.put(`item/${randomInt(50)}`, randomBytes(1000));
      await client.write(transaction);
    }
  })();
  for (let count = 0; count < LOSS_COUNT; count++) {
    // A snapshot becomes the restart point after 16 s, and earlier blocks are then not replayed.
    await sleep(randomInt(4000) + (count % 6 === 3 ? 18_000 : 0));
    await cluster.stopNode(node);
    runShell(`set -e; cp --sparse=always ${image} ${copy}; umount ${node.data_dir}
      mv ${copy} ${image}; ${mountImage}`);
    cluster.startNode(node);
  }
  await waitUntil("the archive to serve", 60_000, () => cluster.isReady(node));
  isWriting = false;
  await writing;

  if (cluster.searchLogs(/loaded the state height=[1-9]/, [node]).length === 0)
    throw new Error("the archive never started from a restart point");
  const violations = cluster.searchLogs(/moving the history|does not reach/, [node]);
  if (countStarts() !== expectedStartCount) violations.push("the archive started another history");
  const { height } = await fetchPage(node, "changes");
  const after = height - 50;
  for (const path of [
    `changes?after=${after}`,
    `changes/records?height=${after}`,
    `changes/records?height=${height}`,
    `records/history?key=item/7&after=${after}`,
  ]) {
    const pages = await Promise.all([node, reference].map((target) => fetchPage(target, path)));
    const [actual, expected] = pages.map((page) => page?.changes ?? page?.records);
    if (expected.length === 0 || !isDeepStrictEqual(actual, expected))
      violations.push(`${path} differs`);
  }
  const backup = `${cluster.directory}/past.backup`;
  await cluster.runCommand(
    "admin",
    "backup",
    backup,
    "--height",
    String(height - 30),
    "--from",
    node.name,
  );
  if (!fs.existsSync(backup)) violations.push("the backup is missing");
  return createVerdict(violations, "the history has no hole, and equals the other archive's");
});
