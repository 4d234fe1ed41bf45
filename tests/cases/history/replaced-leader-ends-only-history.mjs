// P8, HIS-5: the voters keep their logs for an archive that is down, so that its history continues.
//
// 1. A consumer has a height from the only archive. The archive stops, with its disk intact.
// 2. The log grows by a few snapshot intervals, far below max_unarchived_log_bytes.
// 3. One voter gets an empty disk, as in "Replace a ledger machine", and later leads. The other four have the whole log.
//    With --control another voter leads.
// 4. The archive starts. The consumer must get the change that it has missed.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import {
  Transaction,
  describeResult,
  isControl,
  log,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { startArchiveCluster } from "../support/recordings.mjs";

/** A node makes a snapshot its restart point 40 blocks after it has taken it. */
const RESTART_POINT_DELAY_MS = 20_000;

await runCase({ timeoutMs: 200_000, ignoresRejections: true }, async () => {
  const options = { executorCount: 1, snapshotIntervalBytes: 200_000 };
  const { cluster, client } = await startArchiveCluster(options);
  const [[archive], [replaced, intact]] = [cluster.archives, cluster.voters];
  const growLog = async () => {
    const writeFiller = (_, index) =>
      client.write(new Transaction().put(`filler/${index}`, randomBytes(50_000)));
    await Promise.all(Array.from({ length: 40 }, writeFiller));
    await sleep(RESTART_POINT_DELAY_MS);
  };
  await growLog();
  const savedHeight = await client.getHeight();
  await sleep(2000);
  await cluster.stopNode(archive, "SIGTERM");
  await client.write(new Transaction().put("item/sword", "ann"));
  await growLog();

  await cluster.stopNode(replaced);
  fs.rmSync(replaced.data_dir, { recursive: true });
  await cluster.startNodes([replaced]);
  await sleep(2000);
  await cluster.runCommand(
    "admin",
    "transfer-leadership",
    "--to",
    (isControl ? intact : replaced).name,
  );
  await cluster.startNodes([archive]);
  log(cluster.searchLogs(/history/, [archive]));

  const findChange = async () => {
    for await (const { changes } of client.followChanges("item/", savedHeight))
      if (changes.length > 0) return;
  };
  const result = describeResult(await settle(findChange(), 20_000));
  return { hasPassed: result === "ok", message: `the feed after height ${savedHeight}: ${result}` };
});
