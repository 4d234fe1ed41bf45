// P8, HIS-4: a consumer gets every change for as long as the retention. A bad bit in an expired block is no reason for less.
//
// 1. An only archive keeps changes for 20 s. One bit flips in its copy of an old change, which nobody reads.
//    With --control no bit flips.
// 2. 12 s later a consumer saves its height, and another key is written.
// 3. The old change expires. The consumer must get the new one, which is well within the retention.
import fs from "node:fs";
import {
  Transaction,
  describeResult,
  isControl,
  log,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

const OLD_VALUE = "the value that expires";

await runCase({ timeoutMs: 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, archiveCount: 1, genesis: {} });
  const [archive] = cluster.archives;
  editToml(archive.config, (config) => (config.history_retention = "20s"));
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.write(new Transaction().put("old", OLD_VALUE));
  const oldHeight = await client.getHeight();
  await sleep(12_000);
  const directory = `${archive.data_dir}/history/changes`;
  const path = `${directory}/${fs.readdirSync(directory)[0]}`;
  const bytes = fs.readFileSync(path);
  const offset = bytes.indexOf(OLD_VALUE);
  if (offset < 0) throw new Error(`${path} lacks the value`);
  if (!isControl) fs.writeSync(fs.openSync(path, "r+"), Buffer.of(bytes[offset] ^ 1), 0, 1, offset);

  const savedHeight = await client.getHeight();
  await client.write(new Transaction().put("item/sword", "ann"));
  const hasExpired = async () =>
    (await cluster.getStatus(archive))?.archive.oldest_height >= oldHeight;
  await waitUntil("the old change expires", 60_000, hasExpired);
  log(cluster.searchLogs(/moving the history/, [archive]));
  log(
    (await (await fetch(`${archive.http}/metrics`)).text()).match(
      /^leasehold_archive_read_errors.*/m,
    )[0],
  );
  const findChange = async () => {
    for await (const { changes } of client.followChanges("item/", savedHeight))
      if (changes.length > 0) return;
  };
  const result = describeResult(await settle(findChange(), 20_000));
  return { hasPassed: result === "ok", message: `the feed after height ${savedHeight}: ${result}` };
});
