// A voter's disk fills during a merge into its record store, and then during a transfer to its empty directory. Each
// time the voter must exit with a message that names the cause and the store, and recover once there is space.
// `--control` leaves enough space.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { dirname } from "node:path";
import {
  Transaction,
  createVerdict,
  isControl,
  log,
  runCase,
  runShell,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { listTables } from "../support/record-store.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, snapshotIntervalBytes: 200_000 });
  const client = await cluster.connect();
  const node = cluster.voters.at(-1);
  const values = new Map();
  const writeRecords = (count) => {
    const keys = Array.from({ length: count }, (_, index) => `record/${values.size + index}`);
    keys.forEach((key) => values.set(key, randomBytes(50_000)));
    return Promise.all(
      keys.map((key) => client.write(new Transaction().put(key, values.get(key)))),
    );
  };
  const countMerges = () => cluster.searchLogs(/merged the changes/, [node]).length;
  const violations = [];

  /** Restarts the node with the directory of `prepareDirectory` on a file system of 1.5 MB. */
  const fillDisk = async (phase, prepareDirectory, startWrites) => {
    await cluster.stopNode(node);
    const directory = prepareDirectory();
    const saved = `${cluster.directory}/saved`;
    runShell(`set -e; mv ${directory} ${saved}; mkdir ${directory}
      mount -t tmpfs -o size=${isControl ? "100m" : "1500k"},huge=never small ${directory}
      cp -a ${saved}/. ${directory}; rm -r ${saved}`);
    process.prependListener("exit", () => runShell(`umount -lq ${directory} || true`));
    cluster.startNode(node);
    await startWrites();
    if (!isControl) {
      await waitUntil(`the exit in the ${phase}`, 90_000, () => !cluster.isRunning(node));
      const [code] = await node.child.exited;
      const message = fs.readFileSync(node.log, "utf8").trim().split("\n").at(-1);
      log(message);
      if (code !== 1 || !/the record store .*store-.*No space left on device/.test(message))
        violations.push(`in the ${phase}, the node exited with ${code}: ${message}`);
      runShell(`mount -o remount,size=100m ${directory}`);
      cluster.startNode(node);
    }
    await cluster.waitUntilReady([node]);
    for (const [key, value] of values) {
      const { records } = await cluster.getJson(`/v1/records?key=${key}`, undefined, node.index);
      if (records[0].value !== value.toString("base64")) violations.push(`${key} is wrong`);
    }
    if (fs.existsSync(`${node.data_dir}/damaged`)) violations.push(`the ${phase} damaged a file`);
    await cluster.stopNode(node);
    runShell(
      `set -e; cp -a ${directory} ${saved}; umount ${directory}; cp -a ${saved}/. ${directory}; rm -r ${saved}`,
    );
  };

  await writeRecords(8);
  await waitUntil("the first merge", 60_000, () => countMerges() > 0);
  await fillDisk(
    "merge",
    () => dirname(listTables(node)[0]),
    () => writeRecords(60),
  );
  const emptyDataDirectory = () => {
    runShell(`rm -r ${node.data_dir}/*`);
    return node.data_dir;
  };
  // The leader then lacks the first entries.
  const leader = await cluster.waitForLeader();
  const hasMerged = () => cluster.searchLogs(/merged the changes/, [leader]).length > 1;
  await waitUntil("the leader's second merge", 60_000, hasMerged);
  await fillDisk("transfer", emptyDataDirectory, async () => {});
  return createVerdict(violations, "the voter stopped twice, and has every record");
});
