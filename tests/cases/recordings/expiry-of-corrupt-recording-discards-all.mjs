// P9, RCD-7: a recording is kept until its own retention has passed. A bad bit in an expired one is no reason for less.
//
// 1. An only archive keeps recordings for 60 s, and has 100 MB of ended matches. One bit flips in a table file with those.
//    With --control no bit flips.
// 2. 35 s later another match is recorded.
// 3. The old recordings expire. The new one must still be readable.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, isControl, log, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { commitIncrement, readFrames } from "../support/recordings.mjs";

const [MATCH_COUNT, TRANSACTION_COUNT, VALUE_BYTES, RETENTION_BLOCKS] = [20, 100, 50_000, 150];

function flipBitInLargestTable(directory) {
  const [path] = fs
    .readdirSync(directory, { recursive: true })
    .filter((name) => /keyspaces\/[1-9]\d*\/tables\/\d+$/.test(name))
    .map((name) => `${directory}/${name}`)
    .sort((left, right) => fs.statSync(right).size - fs.statSync(left).size);
  const bytes = fs.readFileSync(path);
  const offset = bytes.length >> 1;
  fs.writeSync(fs.openSync(path, "r+"), Buffer.of(bytes[offset] ^ 1), 0, 1, offset);
}

await runCase({ timeoutMs: 200_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, archiveCount: 1, genesis: {} });
  const [archive] = cluster.archives;
  editToml(archive.config, (config) => (config.recording_retention = "60s"));
  await cluster.startNodes();
  const client = await cluster.connect();
  const playMatch = async (_, number) => {
    const name = `old-${number}`;
    const game = await client.delegate(name, { keys: [name], record: true });
    for (let index = 1; index < TRANSACTION_COUNT; index++)
      await game.apply(new Transaction().put(name, randomBytes(VALUE_BYTES)));
    await game.finish(new Transaction().put(name, "ended"));
  };
  await Promise.all(Array.from({ length: MATCH_COUNT }, playMatch));
  const expiryHeight = (await client.getHeight()) + RETENTION_BLOCKS;
  await sleep(35_000);
  if (!isControl) flipBitInLargestTable(`${archive.data_dir}/recordings`);
  const game = await client.delegate("new", { keys: ["score"], record: true });
  await commitIncrement(game, "score");
  await game.finish();
  if ((await readFrames(client, "new")).frames.length !== 3)
    throw new Error("the new recording is incomplete at first");

  await waitUntil("the expiry", 60_000, async () => (await client.getHeight()) > expiryHeight + 5);
  log(cluster.searchLogs(/moving the recordings/, [archive]));
  log(
    (await (await fetch(`${archive.http}/metrics`)).text()).match(
      /^leasehold_archive_read_errors.*/m,
    )[0],
  );
  const { frames, result } = await readFrames(client, "new", {}, 20_000);
  return {
    hasPassed: frames.length === 3,
    message: `the new recording has ${frames.length} of 3 frames: ${result}`,
  };
});
