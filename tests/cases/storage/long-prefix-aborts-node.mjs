// Bug 323. Once the records are in the store, a client lists a prefix of 65,536 bytes. The listing must be empty, and
// no node may exit. `--control` uses a prefix that is one byte shorter.
import { describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { startWithRecords, waitForMerges } from "../support/record-store.mjs";

await runCase(async () => {
  const { cluster, client } = await startWithRecords();
  await waitForMerges(cluster, 1);
  const prefix = "record/".padEnd(isControl ? 65_535 : 65_536, "0");
  const countRecords = async () => {
    let recordCount = 0;
    for await (const page of client.listRecords(prefix)) recordCount += page.keys.length;
    return recordCount;
  };
  const result = await settle(countRecords(), 15_000);
  const exitCount = cluster.unexpectedExits.length;
  return {
    hasPassed: result.value === 0 && exitCount === 0,
    message: `the listing: ${describeResult(result)}; ${exitCount} nodes have exited`,
  };
});
