// P8: after the changes up to a height, a copy equals the ledger in every unlocked record.
//
// 1. item/a is written and item/sold is deleted, and later item/b is written. The archive keeps changes for 20 s.
// 2. One bit flips in the block of item/b in the history's log. The expiry finds that, and the segment is rebuilt from
//    the index, without the expired changes. With --control no bit flips.
// 3. The archive stops, and a sector of the index's journal is zeroed. The archive starts, and replays its log.
// 4. A new consumer must get item/a and item/b, and not item/sold.
import fs from "node:fs";
import { Transaction, isControl, log, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

function overwriteBytes(path, pattern, createBytes) {
  const contents = fs.readFileSync(path);
  const offset = contents.indexOf(pattern);
  const bytes = createBytes(contents[offset]);
  fs.writeSync(fs.openSync(path, "r+"), bytes, 0, bytes.length, offset);
}

await runCase({ timeoutMs: 150_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, archiveCount: 1, genesis: {} });
  const [archive] = cluster.archives;
  const directory = `${archive.data_dir}/history`;
  editToml(archive.config, (config) => (config.history_retention = "20s"));
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.write(new Transaction().put("item/sold", "sword"));
  await sleep(2000);
  await client.write(new Transaction().put("item/a", "shield").delete("item/sold"));
  await sleep(2000);
  await client.write(new Transaction().put("item/b", "helmet"));
  const height = await client.getHeight();
  await sleep(2000);

  const segmentPath = `${directory}/changes/${fs.readdirSync(`${directory}/changes`)[0]}`;
  if (!isControl) overwriteBytes(segmentPath, "item/b", (byte) => Buffer.of(byte ^ 1));
  await waitUntil(
    "the expiry of the block of item/b",
    60_000,
    async () => (await cluster.getStatus(archive))?.archive.oldest_height > height,
  );

  await cluster.stopNode(archive, "SIGTERM");
  const journalPath = `${directory}/index/0.jnl`;
  const journal = fs.readFileSync(journalPath);
  const offset = journal.indexOf("FJL\x03", journal.indexOf("item/sold")) + 4;
  fs.writeSync(fs.openSync(journalPath, "r+"), Buffer.alloc(512), 0, 512, offset);
  await cluster.startNodes([archive]);
  await sleep(3000);
  log(cluster.searchLogs(/ERROR|rebuilt|started the history/, [archive]));

  const keys = [];
  for await (const batch of client.followChanges("item/")) {
    keys.push(...batch.changes.map(({ key }) => key));
    if (batch.height !== null) break;
  }
  return {
    hasPassed: keys.join() === "item/a,item/b",
    message: `the consumer has ${keys}, and the ledger item/a,item/b`,
  };
});
