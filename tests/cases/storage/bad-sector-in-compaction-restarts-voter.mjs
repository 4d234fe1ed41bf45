// Bug 325. A sector of a table gives EIO, and a compaction of that table is due. Each start runs that compaction
// before the scrub reaches the sector. The voter must set its data aside, and copy the state from its peers.
// `--control` has no bad sector.
import fs from "node:fs";
import { isControl, runCase, runShell, waitUntil } from "../support/case.mjs";
import {
  checkRecovery,
  countMerges,
  listTables,
  startWithRecords,
  waitForMerges,
} from "../support/record-store.mjs";

await runCase(async () => {
  const { cluster } = await startWithRecords();
  await waitForMerges(cluster, 1);
  const node = cluster.voters.at(-1);
  const savedDirectory = `${cluster.directory}/saved`;
  await cluster.stopNode(node);
  // A start repeats the last merge, which adds one table unless a compaction precedes it.
  for (let tableCount = 0; listTables(node).length === tableCount + 1;) {
    tableCount = listTables(node).length;
    runShell(`rm -rf ${savedDirectory}; cp -a ${node.data_dir} ${savedDirectory}`);
    const mergeCount = countMerges(cluster, node);
    cluster.startNode(node);
    await waitUntil("the repeated merge", 60_000, () => countMerges(cluster, node) > mergeCount);
    await cluster.stopNode(node);
  }
  // The copy is of the disk before the compaction.
  runShell(`rm -r ${node.data_dir}; cp -a ${savedDirectory} ${node.data_dir}`);
  if (!isControl) fs.linkSync(listTables(node).at(-1), `${node.faultDirectory}/bad-sector`);
  return checkRecovery(cluster, node);
});
