// DEL-23 and KEY-3: a checkpoint is due within its interval, and `addKeys` returns with the next one.
// Four players open their slots again in turn, one every 300 ms, so each block has a fence to commit.
// One match has an interval of 1 s and a join per second. The other has an interval of 60 s and one join.
// With --control, no player opens its slot again.
import { randomBytes } from "node:crypto";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const DURATION_MS = 35_000;
const MAX_DELAY_MS = 8000;
const PLAYER_COUNT = 4;

async function playMatch(client, name, checkpointIntervalMs, joinIntervalMs) {
  const board = `${name}/board`;
  const game = await client.delegate(name, { keys: [board], checkpointIntervalMs });
  const tokens = Array.from({ length: PLAYER_COUNT }, (_, index) =>
    game.issueToken(index + 1, { keys: [board], operations: ["put"] }),
  );
  for (const token of tokens) await client.join(token);
  const writeBoard = () => game.apply(new Transaction().put(board, randomBytes(2000)));
  const { committed } = await writeBoard();
  game.requestCheckpoint();
  await committed;

  const deadline = Date.now() + DURATION_MS;
  /** Starts `action` every `intervalMs`. Returns the longest duration of one, and the error codes. */
  async function repeatAction(intervalMs, action) {
    const [calls, codes] = [[], new Set()];
    for (let index = 0; Date.now() < deadline; index++) {
      const startTime = Date.now();
      const call = action(index).catch((error) => codes.add(error.code));
      calls.push(call.then(() => Date.now() - startTime));
      await sleep(Math.min(intervalMs, deadline - Date.now() + 1));
    }
    return { maxMs: Math.max(...(await Promise.all(calls))), codes: [...codes] };
  }
  const [, commits, joins] = await Promise.all([
    isControl || repeatAction(300, (index) => client.join(tokens[index % PLAYER_COUNT])),
    repeatAction(200, async () => {
      const applied = await writeBoard();
      if (checkpointIntervalMs < MAX_DELAY_MS) await applied.committed;
    }),
    sleep(2000).then(() =>
      repeatAction(joinIntervalMs, (index) => game.addKeys([`${name}/seat/${index}`])),
    ),
  ]);
  return Object.entries({ commit: commits, join: joins })
    .filter(([, { maxMs }]) => maxMs > MAX_DELAY_MS)
    .map(([kind, { maxMs, codes }]) => `${name}: a ${kind} took ${maxMs} ms ${codes}`.trim());
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const results = await Promise.all([
    playMatch(client, "interval-1s", 1000, 1000),
    playMatch(client, "interval-60s", 60_000, DURATION_MS),
  ]);
  return createVerdict(results.flat(), "joins and checkpoints kept their pace");
});
