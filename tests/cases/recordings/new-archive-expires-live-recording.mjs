// RCD-1, RCD-5, RCD-7: a recording expires only after its outcome, and an archive that confirms entries has stored them.
//
// 1. The chain is older than recording_retention, which is 20 s here, and has a later snapshot. With --control the
//    retention has its default.
// 2. The only archive loses its machine. A recorded match then starts, and its executor keeps the entries.
// 3. The archive starts with an empty disk, and the match continues. Its recording must have every transaction.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, isControl, log, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { commitIncrement, readFrames } from "../support/recordings.mjs";

const [RETENTION_BLOCKS, TRANSACTION_COUNT] = [50, 10];
/** A node makes a snapshot its restart point 40 blocks after it has taken it. */
const RESTART_POINT_DELAY_MS = 20_000;

await runCase({ timeoutMs: 200_000, ignoresRejections: true }, async () => {
  const options = {
    executorCount: 1,
    archiveCount: 1,
    genesis: {},
    snapshotIntervalBytes: 200_000,
  };
  const cluster = await Cluster.create(options);
  const [archive] = cluster.archives;
  if (!isControl) editToml(archive.config, (config) => (config.recording_retention = "20s"));
  await cluster.startNodes();
  const client = await cluster.connect();
  await waitUntil(
    "the chain's age",
    60_000,
    async () => (await client.getHeight()) > RETENTION_BLOCKS,
  );
  const writeFiller = (_, index) =>
    client.write(new Transaction().put(`filler/${index}`, randomBytes(50_000)));
  await Promise.all(Array.from({ length: 40 }, writeFiller));
  await sleep(RESTART_POINT_DELAY_MS);

  await cluster.stopNode(archive);
  fs.rmSync(archive.data_dir, { recursive: true });
  const game = await client.delegate("match", { keys: ["score"], record: true });
  for (let count = 0; count < TRANSACTION_COUNT; count++) await commitIncrement(game, "score");
  await cluster.startNodes([archive]);
  await sleep(3000);
  log(
    "the executor's unarchived bytes:",
    await cluster.getMetric(cluster.executors[0], "unarchived_recording_bytes"),
  );
  await commitIncrement(game, "score");
  const { frames, result } = await readFrames(client, "match", {}, 40_000);
  return {
    hasPassed: frames.length === TRANSACTION_COUNT + 2,
    message: `the live match's recording has ${frames.length} of ${TRANSACTION_COUNT + 2} frames: ${result}`,
  };
});
