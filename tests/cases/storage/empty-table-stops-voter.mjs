// Bug 324. A table of a stopped voter's store is truncated to 0 bytes, as a file system's repair can leave it. The
// voter must set its data aside, and copy the state from its peers. `--control` leaves the table intact.
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";
import {
  checkRecovery,
  listTables,
  startWithRecords,
  waitForMerges,
} from "../support/record-store.mjs";

await runCase(async () => {
  const { cluster } = await startWithRecords();
  await waitForMerges(cluster, 1);
  const node = cluster.voters.at(-1);
  await cluster.stopNode(node);
  if (!isControl) fs.truncateSync(listTables(node).at(-1));
  return checkRecovery(cluster, node);
});
