// Records what the SDK sends and receives under faults, for the checker that `leasehold bench` uses.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { BINARY, findLeader, startFixture } from "./fixture.js";

const [SEED, MATCH_COUNT, RECORD_COUNT, RECORD_BYTES] = [11, 40, 5, 8];
const [INITIAL_VALUE_STREAM, MATCH_STREAM] = [2, 4];
const PATTERN = {
  update_fraction: 1,
  skew: 0,
  update_bytes: RECORD_BYTES,
  update_offset: "fixed",
  client: "match_server",
};

/** SplitMix64, derived as the history format specifies in crates/checker/src/contents.rs. */
function* generateWords(seed, ...labels) {
  const wrap = (value) => BigInt.asUintN(64, value);
  const drawFirst = (state) => generateWords(state).next().value;
  let state = labels.reduce(
    (parent, label) => drawFirst(drawFirst(parent) ^ BigInt(label)),
    BigInt(seed),
  );
  for (;;) {
    state = wrap(state + 0x9e3779b97f4a7c15n);
    let mixed = wrap((state ^ (state >> 30n)) * 0xbf58476d1ce4e5b9n);
    mixed = wrap((mixed ^ (mixed >> 27n)) * 0x94d049bb133111ebn);
    yield mixed ^ (mixed >> 31n);
  }
}

const drawValue = (words) => new Uint8Array(BigUint64Array.of(words.next().value).buffer);
const toHex = ({ values }) => values.map((value) => value && Buffer.from(value).toString("hex"));
const getTime = () => Math.round(performance.now() * 1e6);

async function playMatch(client, lineage, record, isRunning) {
  const records = Array.from({ length: RECORD_COUNT }, (_, index) => ({
    pool: 0,
    index: lineage * RECORD_COUNT + index,
  }));
  const keys = records.map(({ index }) => `history/${index}`);
  const transaction = new Transaction();
  records.forEach(({ index }, position) =>
    transaction.put(keys[position], drawValue(generateWords(SEED, INITIAL_VALUE_STREAM, index))),
  );
  const game = await client.delegate(`history/${lineage}`, {
    keys,
    transaction,
    autoResume: true,
    executor: `executor-${1 + (lineage % 2)}`,
    replay: lineage % 4 < 2,
  });
  let { number: delegation, startHeight } = game.assignment;
  record("delegated", {
    lineage,
    group: 0,
    match_id: lineage,
    records,
    delegation,
    height: startHeight,
    values: toHex(game.state),
  });

  const selectRange = (start, count = 1) => ({
    lineage,
    writer: 0,
    numbers: { start, end: start + count },
  });
  let resolvedCount = 0;
  game.addListener((event) => {
    const { number, startHeight: height } = event.delegation?.assignment ?? game.assignment;
    if (number > delegation)
      record("resumed", { lineage, delegation: (delegation = number), height });
    if (event.type === "ended")
      record("ended", {
        lineage,
        delegation,
        height: event.delegation.end.height,
        sequence: event.delegation.committedSequence,
      });
    if (event.type === "replayed")
      record("replayed", { transactions: selectRange(resolvedCount, event.count) });
    if (event.type === "rolled_back")
      record("snapshot", { lineage, sequence: event.state.sequence, values: toHex(event.state) });
  });
  const applyTick = async (tick, update) => {
    const transactions = selectRange(tick);
    record("submitted", {
      lineage,
      tick,
      scheduled_at: getTime(),
      transaction_counts: [1, 0, 0, 0, 0],
      is_complete: true,
    });
    try {
      const applied = await game.apply(update);
      record("applied", {
        transactions,
        delegation: applied.delegation,
        first_sequence: applied.isSequenceExact ? applied.sequence : null,
      });
      const { sequence, height } = await applied.committed;
      record("committed", { transactions, sequence, height });
    } catch (error) {
      assert.equal(error.code, "rolled_back", error.message);
      record("rolled_back", { transactions, sequence: error.state.sequence });
    }
    resolvedCount++;
  };
  const readMatch = async (isFinal) => {
    const startedAt = getTime();
    const result = await client.read(keys);
    const locks = keys
      .map((key) => result.getDelegation(key))
      .map((lock) => lock && [lock.number, lock.sequence]);
    record("read", {
      started_at: startedAt,
      node: 0,
      height: result.height,
      records,
      values: toHex(result),
      locks,
      is_final: isFinal,
    });
  };

  const [, tickSeed] = generateWords(SEED, MATCH_STREAM, lineage);
  const requests = [];
  for (let tick = 0; isRunning(); tick++) {
    const words = generateWords(tickSeed, tick);
    game.acknowledgeRollback();
    requests.push(
      applyTick(
        tick,
        keys.reduce((update, key) => update.patch(key, 0, drawValue(words)), new Transaction()),
      ),
    );
    if (tick % 5 === 0) requests.push(readMatch(false));
    await sleep(100);
  }
  await Promise.all(requests);
  await game.abandon();
  await game.closed;
  record("closed", { lineage });
  await readMatch(true);
}

test(
  "passes the history checker through an executor kill and an election",
  { timeout: 300_000 },
  async (context) => {
    const { cluster, client, stop } = await startFixture();
    context.after(stop);
    const events = [];
    const record = (event, fields) => events.push({ at: getTime(), event, ...fields });
    const waitForEvents = async (name, count) => {
      while (events.filter(({ event }) => event === name).length < count) await sleep(50);
    };
    let isRunning = true;
    const injectFaults = async () => {
      await waitForEvents("committed", 10 * MATCH_COUNT);
      await sleep(500);
      cluster.signalNode("executor-1", "SIGKILL");
      await sleep(2000);
      cluster.signalNode(await findLeader(cluster), "SIGKILL");
      await waitForEvents("resumed", 1);
      await sleep(2000);
      isRunning = false;
    };
    await Promise.all([
      injectFaults(),
      ...Array.from({ length: MATCH_COUNT }, (_, lineage) =>
        playMatch(client, lineage, record, () => isRunning),
      ),
    ]);

    const checkHistory = (lines) => {
      const path = join(dirname(cluster.profilePath), "history.jsonl");
      const header = {
        history_version: 1,
        contents: { seed: SEED, record_bytes: [[RECORD_BYTES, RECORD_BYTES]], patterns: [PATTERN] },
      };
      writeFileSync(path, [header, ...lines].map((line) => `${JSON.stringify(line)}\n`).join(""));
      return JSON.parse(
        execFileSync(BINARY, ["check-history", path], { encoding: "utf8", stdio: "pipe" }),
      );
    };
    const countEvents = (name) => events.filter(({ event }) => event === name).length;
    const verdict = checkHistory(events);
    assert.deepEqual(
      [verdict.violation_count, verdict.verified_read_count],
      [0, countEvents("read") - MATCH_COUNT],
    );
    assert.ok(countEvents("rolled_back") > 0 && countEvents("replayed") > 0);
    events.findLast(({ event }) => event === "read").values[0] = "00".repeat(RECORD_BYTES);
    assert.throws(() => checkHistory(events), /1 violations/);
  },
);
