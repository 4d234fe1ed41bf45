// A match runs for 5 s, moves, and commits a transaction. `timeMs` is the time in the match, so a read with
// `fromLatest` must give that transaction the same time as a whole read. With --control the match does not move.
import { createVerdict, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import {
  commitIncrement,
  findExecutor,
  readFrames,
  startArchiveCluster,
} from "../support/recordings.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startArchiveCluster();
  const game = await client.delegate("match", { keys: ["score"], record: true });
  const firstNumber = game.number;
  await sleep(5000);
  await commitIncrement(game, "score");
  if (!isControl) {
    await cluster.stopNode(await findExecutor(cluster, client, "match"), "SIGTERM");
    await waitUntil("the successor", 30_000, () => game.number !== firstNumber);
  }
  await commitIncrement(game, "score");
  const whole = (await readFrames(client, "match")).frames.at(-1);
  const latest = (await readFrames(client, "match", { fromLatest: true })).frames.at(-1);
  const message = `sequence ${whole.sequence} has timeMs ${whole.timeMs}, and with fromLatest sequence ${latest.sequence} has ${latest.timeMs}`;
  return createVerdict(whole.timeMs === latest.timeMs ? [] : [message], message);
});
