// P9: a recording has every committed transaction, or marks a hole.
//
// 1. A recorded match commits 2 transactions, and then 5 more with its finish. The ledger nodes take snapshots.
// 2. The only archive stops. One bit flips in its recordings' journal, in the batch of the block with the finish.
//    With --control the bit is in the preceding batch of the match.
// 3. The archive starts, and copies what is readable. The read must have all frames, a `missedCount` or an error,
//    and a read with `follow` must end.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, createVerdict, isControl, log, runCase, sleep } from "../support/case.mjs";
import { commitIncrement, readFrames, startArchiveCluster } from "../support/recordings.mjs";

const NAME = "recorded-match";

await runCase({ timeoutMs: 150_000, ignoresRejections: true }, async () => {
  const options = { executorCount: 1, snapshotIntervalBytes: 200_000 };
  const { cluster, client } = await startArchiveCluster(options);
  const [archive] = cluster.archives;
  const game = await client.delegate(NAME, { keys: ["score"], record: true });
  for (let count = 0; count < 2; count++) await commitIncrement(game, "score");
  for (let count = 0; count < 4; count++) game.apply(new Transaction().add("score", 1));
  await game.finish(new Transaction().add("score", 1));
  const frameCount = (await readFrames(client, NAME)).frames.length;
  for (const endTime = performance.now() + 25_000; performance.now() < endTime;)
    await client.write(new Transaction().put("filler", randomBytes(50_000)));

  await cluster.stopNode(archive, "SIGTERM");
  const journalPath = `${archive.data_dir}/recordings/0.jnl`;
  const bytes = fs.readFileSync(journalPath);
  let offset = bytes.lastIndexOf(NAME);
  if (isControl) offset = bytes.lastIndexOf(NAME, bytes.lastIndexOf("FJL\x03", offset));
  fs.writeSync(fs.openSync(journalPath, "r+"), Buffer.of(bytes[offset] ^ 1), 0, 1, offset);
  await cluster.startNodes([archive]);
  await sleep(5000);
  log(cluster.searchLogs(/corrupt|readable/, [archive]));

  const violations = [];
  const reads = [{}, { follow: true }].map(async (readOptions) => {
    const { frames, result } = await readFrames(client, NAME, readOptions, 75_000);
    const description = `${JSON.stringify(readOptions)} has ${frames.length} of ${frameCount} frames: ${result}`;
    const hasHole = frames.some((frame) => frame.missedCount > 0);
    log(description);
    if (result === "pending" || (result === "ok" && frames.length < frameCount && !hasHole))
      violations.push(description);
  });
  await Promise.all(reads);
  return createVerdict(violations, "the recording is complete, or reports what it lacks");
});
