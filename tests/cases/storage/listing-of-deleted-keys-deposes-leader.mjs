// Bug 326. A client deletes 30,000 keys under one prefix, and lists that prefix on the leader, whose disk takes 3 ms
// for a read. The listing takes over 3 s, and the leader must not take that for a stalled store.
// `--control` has a fast disk.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import {
  Transaction,
  createVerdict,
  getTime,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { startWithRecords, waitForMerges } from "../support/record-store.mjs";

await runCase(async () => {
  const { cluster, client } = await startWithRecords();
  // The merge that creates a store omits deletions.
  const hasSnapshot = (node) => cluster.searchLogs(/wrote a snapshot/, [node]).length > 0;
  await waitUntil("the first snapshots", 60_000, () => cluster.voters.every(hasSnapshot));
  for (let round = 0; round < 10; round++) {
    const deleteKeys = () => {
      const transaction = new Transaction();
      for (let index = 0; index < 1000; index++)
        transaction.delete(`deleted/${randomBytes(110).toString("hex")}`);
      return client.write(transaction);
    };
    await Promise.all(Array.from({ length: 3 }, deleteKeys));
  }
  await client.write(new Transaction().put("deleted/z", "kept"));
  await waitForMerges(cluster, 2);

  const leader = await cluster.waitForLeader();
  if (!isControl) fs.writeFileSync(`${leader.faultDirectory}/slow`, "");
  const startTime = getTime();
  const page = await (await fetch(`${leader.http}/v1/records/list?prefix=deleted/`)).json();
  const duration = getTime() - startTime;
  if (!isControl && duration < 3.5) throw new Error(`the listing took only ${duration} s`);
  await sleep(500);
  const violations = cluster.searchLogs(/too slow for this node to lead/);
  if (page.records?.length !== 1) violations.push(`the listing is ${JSON.stringify(page)}`);
  return createVerdict(
    violations,
    `the leader has stayed through a listing of ${duration.toFixed(1)} s`,
  );
});
