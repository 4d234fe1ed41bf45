// P9, recordings.md: an archive whose recordings are corrupt "copies what is readable".
//
// 1. An only archive has 100 MB of ended matches, most of them in one table file, and then one small match in its journal.
// 2. It stops. One bit flips in the metadata at the end of that table, or with --control in the middle of its data.
// 3. It starts. The small match, of which that table has nothing, must still be readable.
// --offset is the distance of the bit from the end of the file.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, getOption, isControl, log, runCase, sleep } from "../support/case.mjs";
import { commitIncrement, readFrames, startArchiveCluster } from "../support/recordings.mjs";

const [MATCH_COUNT, TRANSACTION_COUNT, VALUE_BYTES] = [20, 100, 50_000];

await runCase({ timeoutMs: 200_000, ignoresRejections: true }, async () => {
  const options = { executorCount: 1, snapshotIntervalBytes: 200_000 };
  const { cluster, client } = await startArchiveCluster(options);
  const [archive] = cluster.archives;
  const playMatch = async (_, number) => {
    const name = `old-${number}`;
    const game = await client.delegate(name, { keys: [name], record: true });
    for (let index = 1; index < TRANSACTION_COUNT; index++) {
      const applied = await game.apply(new Transaction().put(name, randomBytes(VALUE_BYTES)));
      // Keeps the uncommitted transactions below the handle's `buffer_bytes`.
      if (index % 20 === 0) await applied.committed;
    }
    await game.finish(new Transaction().put(name, "ended"));
    await readFrames(client, name);
  };
  await Promise.all(Array.from({ length: MATCH_COUNT }, playMatch));
  const game = await client.delegate("new", { keys: ["score"], record: true });
  await commitIncrement(game, "score");
  await game.finish();
  if ((await readFrames(client, "new")).frames.length !== 3)
    throw new Error("the new recording is incomplete at first");
  await sleep(4000);

  await cluster.stopNode(archive, "SIGTERM");
  const directory = `${archive.data_dir}/recordings/keyspaces/1/tables`;
  const [path] = fs
    .readdirSync(directory)
    .map((name) => `${directory}/${name}`)
    .sort((left, right) => fs.statSync(right).size - fs.statSync(left).size);
  const bytes = fs.readFileSync(path);
  const offset = isControl ? bytes.length >> 1 : bytes.length - getOption("offset", 500);
  fs.writeSync(fs.openSync(path, "r+"), Buffer.of(bytes[offset] ^ 1), 0, 1, offset);
  await cluster.startNodes([archive]);
  await sleep(5000);

  const { frames, result } = await readFrames(client, "new", {}, 90_000);
  log(cluster.searchLogs(/corrupt|readable/, [archive]));
  log("/readyz/current:", await (await fetch(`${archive.http}/readyz/current`)).text());
  return {
    hasPassed: frames.length === 3,
    message: `the new recording has ${frames.length} of 3 frames: ${result}`,
  };
});
