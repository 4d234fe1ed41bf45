// P9, recordings.md: a recording has every committed transaction, and is `not_found` after `recording_retention`.
//
// 1. One bit flips in the journal of an archive during a recorded match. The archive copies what is readable, and keeps
//    the old files. With --control the operator deletes those.
// 2. The match commits 3 more transactions, and finishes. Its recording expires after 10 s.
// 3. Another bit flips. After that repair, the expired recording must still be `not_found`.
// --archives sets their number, 2 by default. --wait adds seconds before the last read.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, getOption, isControl, log, runCase, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { commitIncrement, readFrames } from "../support/recordings.mjs";

await runCase({ timeoutMs: 150_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({
    executorCount: 1,
    archiveCount: getOption("archives", 2),
    genesis: {},
    snapshotIntervalBytes: 200_000,
  });
  const [archive, peer] = cluster.archives;
  for (const node of cluster.archives)
    editToml(node.config, (config) => (config.recording_retention = "10s"));
  await cluster.startNodes();
  const client = await cluster.connect();
  const corruptJournal = async () => {
    await cluster.stopNode(archive, "SIGTERM");
    const path = `${archive.data_dir}/recordings/0.jnl`;
    const bytes = fs.readFileSync(path);
    const offset = bytes.indexOf("FJL\x03") - 1;
    fs.writeSync(fs.openSync(path, "r+"), Buffer.of(bytes[offset] ^ 1), 0, 1, offset);
    await cluster.startNodes([archive]);
    await sleep(5000);
  };

  const game = await client.delegate("match", { keys: ["score"], record: true });
  for (let count = 0; count < 2; count++) await commitIncrement(game, "score");
  await sleep(1000);
  await corruptJournal();
  if (isControl)
    fs.rmSync(`${archive.data_dir}/recordings.salvaged`, { recursive: true, force: true });
  for (let count = 0; count < 3; count++) await commitIncrement(game, "score");
  await game.finish();
  const frameCount = (await readFrames(client, "match")).frames.length;
  for (const endTime = performance.now() + 25_000; performance.now() < endTime;)
    await client.write(new Transaction().put("filler", randomBytes(50_000)));
  if (!(await readFrames(client, "match")).result.startsWith("not_found"))
    throw new Error("the recording has not expired");

  await corruptJournal();
  await sleep(getOption("wait", 0) * 1000);
  log(cluster.searchLogs(/corrupt|readable/, [archive]));
  if (peer) await cluster.stopNode(peer);
  const { frames, result } = await readFrames(client, "match");
  return {
    hasPassed: frames.length === 0 && result.startsWith("not_found"),
    message: `the expired recording has ${frames.length} of ${frameCount} frames: ${result}`,
  };
});
