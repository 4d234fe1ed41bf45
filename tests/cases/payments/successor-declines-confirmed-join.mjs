// KEY-4: after a revert, an added record passes to the successor with its fees.
// A match creates units up to its limit of records while a player joins, and deletes them after the checkpoint's
// snapshot. The executor takes the join, which a successor of the full checkpoint would decline. So `addKeys` must not
// succeed before a later checkpoint. The matches differ in the time of the deletion.
// With --control, each match creates one unit less, so that its checkpoint has room for the join.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const EXECUTOR = "executor-1";
const MATCH_COUNT = 16;
const UNIT_COUNT = isControl ? 1022 : 1023;
/** The sequence of the transaction that creates the units. */
const FULL_SEQUENCE = 2;

async function joinFullMatch(client, name, deletionDelayMs) {
  const [board, seat, wallet] = ["board", "seat", "wallet"].map((suffix) => `${name}/${suffix}`);
  const [creation, deletion] = [new Transaction(), new Transaction()];
  for (let index = 0; index < UNIT_COUNT; index++) {
    creation.put(`${name}/unit/${index}`, "x");
    deletion.delete(`${name}/unit/${index}`);
  }
  const game = await client.delegate(name, {
    keys: [board],
    prefixes: [`${name}/unit/`],
    transaction: new Transaction().add(wallet, 100),
    executor: EXECUTOR,
    autoResume: true,
    checkpointIntervalMs: 60_000,
  });
  // The commit of this transaction marks the start of a block.
  const { committed } = await game.apply(new Transaction().put(board, "1"));
  game.requestCheckpoint();
  await committed;
  await game.apply(creation);
  game.requestCheckpoint();
  const join = game.addKeys([seat], { fees: [{ source: wallet, target: seat, amount: 10 }] });
  await sleep(deletionDelayMs);
  game.apply(deletion);
  const isJoined = await join.then(() => true).catch(() => false);
  await sleep(1000);
  const { committedSequence } = await client.getDelegation(name);
  if (committedSequence < FULL_SEQUENCE) throw new Error(`${name} never committed its units`);
  return isJoined ? { name, game, seat, wallet } : undefined;
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const matches = [];
  for (let round = 0; round < 8; round++) {
    const results = Array.from({ length: MATCH_COUNT }, (_, index) =>
      joinFullMatch(client, `match/${round}/${index}`, 150 + 15 * index),
    );
    matches.push(...(await Promise.all(results)).filter(Boolean));
  }
  if (matches.length === 0) throw new Error("no join succeeded");
  cluster.signalNode(EXECUTOR, "SIGKILL");
  const violations = [];
  for (const { name, game, seat, wallet } of matches) {
    await waitUntil(
      `the successor of ${name}`,
      30_000,
      () => game.number !== game.assignment.origin,
    );
    if ((await game.read()).keys.includes(seat)) continue;
    await sleep(violations.length ? 0 : 1500);
    const balance = (await client.read([wallet])).getInteger(wallet);
    violations.push(`the successor lacks ${seat}, and the wallet has ${balance} of 100`);
  }
  console.log(`${violations.length} of ${matches.length} confirmed joins are gone`);
  return createVerdict(violations.slice(0, 1), "every confirmed join passed to the successor");
});
