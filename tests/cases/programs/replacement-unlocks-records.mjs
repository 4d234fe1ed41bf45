// `program replace` unlocks no record, and runs each migration once. A marketplace waits for every
// match's record, and one executor is killed during the replacement. Half of the matches have a
// standby, and the others are reassigned. With --control no executor is killed.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = Number(process.env.MATCH_COUNT ?? 200);
const [TICKS_OFFSET, MIGRATIONS_OFFSET] = [0, 8];

const encodeSection = (id, bytes) => [id, bytes.length, ...bytes];
const encodeExport = (name, kind, index) => [name.length, ...Buffer.from(name), kind, index];

/** Returns a function that increments the integer at `offset` of record 0. */
function encodeIncrement(offset) {
  const loadAddress = [0x20, 0, 0x28, 2, 48];
  const body = [
    0,
    ...loadAddress,
    ...loadAddress,
    0x29,
    3,
    offset,
    0x42,
    1,
    0x7c,
    0x37,
    3,
    offset,
    0x0b,
  ];
  return [body.length, ...body];
}

function encodeProgram(hasUpgrade) {
  const exports = [encodeExport("memory", 2, 0), encodeExport("leasehold_call_v1", 0, 0)];
  if (hasUpgrade) exports.push(encodeExport("leasehold_upgrade_v1", 0, 1));
  return new Uint8Array([
    ...[0, 0x61, 0x73, 0x6d, 1, 0, 0, 0],
    ...encodeSection(1, [1, 0x60, 1, 0x7f, 0]),
    ...encodeSection(3, [2, 0, 0]),
    ...encodeSection(5, [1, 0, 1]),
    ...encodeSection(7, [exports.length, ...exports.flat()]),
    ...encodeSection(10, [
      2,
      ...encodeIncrement(TICKS_OFFSET),
      ...encodeIncrement(MIGRATIONS_OFFSET),
    ]),
  ]);
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 3 });
  const [client, market] = [await cluster.connect(), await cluster.connect()];
  const program = await client.deployProgram(encodeProgram(false));
  const replacement = await client.deployProgram(encodeProgram(true));
  const keys = Array.from({ length: MATCH_COUNT }, (_, index) => `item/${index}`);
  const games = await Promise.all(
    keys.map((key, index) =>
      client.delegate(key, {
        keys: [key],
        transaction: new Transaction().put(key, new Uint8Array(16)),
        program,
        tickMs: 100,
        standby: index % 2 === 0,
        reassign: true,
      }),
    ),
  );
  await waitUntil("the standbys are attached", 60_000, () =>
    games.every((game, index) => index % 2 === 1 || game.standby),
  );
  const unlockedKeys = [];
  for (const key of keys.slice(0, 200))
    void market.waitUntilWritable([key]).then(() => unlockedKeys.push(key));

  const countMissedTicks = async () => {
    const survivors = cluster.executors.slice(isControl ? 0 : 1);
    const counts = survivors.map((executor) => cluster.getMetric(executor, "missed_ticks_total"));
    return (await Promise.all(counts)).reduce((sum, count) => sum + count);
  };
  const earlierMissedCount = await countMissedTicks();
  const startTime = Date.now();
  const command = cluster.runJsonCommand("client", "program", "replace", program, replacement);
  await sleep(500);
  if (!isControl) await cluster.stopNode(cluster.executors[0]);
  const result = await command;
  const seconds = (Date.now() - startTime) / 1000;

  const problems = result.switched === MATCH_COUNT ? [] : [JSON.stringify(result)];
  if (unlockedKeys.length > 0) problems.push(`${unlockedKeys.length} records were unlocked`);
  for (let start = 0; start < MATCH_COUNT; start += 1000) {
    const records = await client.read(keys.slice(start, start + 1000));
    for (const key of records.keys) {
      const count = records.getInteger(key, MIGRATIONS_OFFSET);
      if (count !== 1n || records.getDelegation(key) === null)
        problems.push(`${key} has ${count} migrations, or no lock`);
    }
  }
  await client.removeProgram(program);
  const missedCount = (await countMissedTicks()) - earlierMissedCount;
  console.log(`the command took ${seconds} s, and ${missedCount} ticks were missed meanwhile`);
  return createVerdict(problems.slice(0, 5), "each match switched once, and stayed locked");
});
