// A match moves an item to another key, and every archive then loses its disk. A consumer that
// continues must get `gap`, or end with the ledger's keys. `--control` keeps the disks.
import * as fs from "node:fs";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ archiveCount: 2, snapshotIntervalBytes: 65536 });
  const client = await cluster.connect();
  const keys = new Set();
  const followChanges = async (afterHeight) => {
    const { height: lastHeight } = await client.read(["padding"]);
    for await (const { height, changes } of client.followChanges("item/", afterHeight)) {
      for (const { key, value } of changes) keys[value ? "add" : "delete"](key);
      if (height >= lastHeight) return height;
    }
  };
  await client.write(new Transaction().put("item/ann/1", "sword"));
  const match = await client.delegate("trade", { keys: ["item/ann/1", "item/bob/1"] });
  const trade = new Transaction().delete("item/ann/1").put("item/bob/1", "sword");
  await (
    await match.apply(trade)
  ).committed;
  // The voters take snapshots, and drop the start of their logs.
  for (let index = 0; index < 50; index++)
    await client.write(new Transaction().put("padding", new Uint8Array(20000).fill(index)));
  const savedHeight = await followChanges();

  for (const archive of cluster.archives) await cluster.stopNode(archive);
  if (!isControl) cluster.archives.forEach((node) => fs.rmSync(node.data_dir, { recursive: true }));
  await cluster.startNodes(cluster.archives);
  await match.finish(new Transaction());
  await followChanges(savedHeight).catch((error) => {
    if (error.code !== "gap") throw error;
    keys.clear();
    return followChanges();
  });
  return { hasPassed: [...keys].join() === "item/bob/1", message: `the copy has ${[...keys]}` };
});
