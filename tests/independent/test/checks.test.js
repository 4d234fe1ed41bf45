/** Shows that every check can fail: each case alters a valid history in one way. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { checkHistory, CHECKS } from "../src/checks.js";

const NAME = "audit/t/0";
const VOTERS = [1, 2, 3, 4, 5].map((number) => `ledger-${number}`);

/** One holder commits, one is displaced, one is only applied, and one has an unknown outcome. */
function addSlotHolders(add) {
  const name = "audit/holders/0";
  const results = [
    { source: "sdk", code: "committed" },
    { source: "sdk", code: "displaced" },
    { source: "cli", code: "applied", delegation: 3, sequence: 2 },
    { source: "cli", code: "outcome_unknown" },
  ];
  results.forEach((result, index) =>
    add(`holder${index}`, "holder", 8500, { name, index, ...result }),
  );
  add("counts", "holder_counts", 9000, { name, counts: [1, 0, 1, 0] });
  add("holderOutcome", "outcome", 8750, { cursor: 1, name, number: 3, outcome: "abandoned" });
  add("third", "delegation", 11002, {
    ...{ number: 3, origin: 3, name, executor: "executor-3", startHeight: 4, endedHeight: 6 },
    ...{ state: "returned", reason: "revoked", sequence: 2 },
  });
}

/**
 * Transaction 0 is the fee, 1 commits, 2 is replayed after the executor dies, 3 is refused as
 * delegated, 4 is fenced, 5 finishes and 6 is a direct write. Returns the events by label.
 */
function createHistory() {
  const events = {};
  const add = (label, type, at, fields) => (events[label] = { type, at, ...fields });
  const addTransaction = (index, kind, at, result, applied) => {
    const id = { table: "t", index };
    const writer = kind === "direct" ? {} : { name: NAME, writer: "w", mode: "replay" };
    const transfer = { source: 0, target: 1, amount: 1, movesItem: false };
    add(`submit${index}`, "submit", at, { ...id, kind, ...writer, ...transfer });
    if (applied) add(`applied${index}`, "applied", at + 1, { ...id, ...applied });
    if (result) add(`result${index}`, "result", result.at, { ...id, code: "committed", ...result });
  };
  const describeTable = (marks) => {
    const count = marks.replaceAll("0", "").length;
    return { table: "t", marks, wallets: [1e6 - count, 1e6 + count, 1e6], items: [0] };
  };
  const addRead = (label, at, height, marks, lock) =>
    add(label, "read", at, { start: at - 1, height, locks: [lock], ...describeTable(marks) });
  const state = { name: NAME, delegation: 1, sequence: 1, ...describeTable("11") };
  const delegation = { origin: 1, name: NAME, executor: "executor-1" };
  const applied = { delegation: 1, isSequenceExact: true };

  add("run", "run", 0, { matches: 1 });
  add("load", "load", 1, { matchCount: 1 });
  addTransaction(0, "fee", 10);
  add("delegate", "delegate", 400, { name: NAME, code: "ok", origin: 1 });
  addTransaction(1, "apply", 500, { at: 800, height: 2 }, { ...applied, sequence: 1 });
  add("executorRead", "state", 520, { source: "executor", start: 510, ...state });
  addRead("checkpoint", 900, 2, "11", "1.1");
  addTransaction(2, "apply", 950, { at: 8000, height: 5 }, { ...applied, sequence: 2 });
  events.submit2.guardIndex = 1;
  add("fault", "fault", 9000, { action: "kill", nodes: ["executor-1"], start: 1000 });
  addTransaction(3, "direct", 1100, { at: 1500, code: "delegated", lock: 1 });
  addRead("reverted", 7000, 3, "11", "null.null");
  add("rollback", "state", 7100, { source: "rollback", ...state });
  add("replayed", "replayed", 7500, { writer: "w" });
  add("fenced", "fenced", 8100, { writer: "old" });
  addTransaction(4, "apply", 8200, { at: 8201, code: "displaced" });
  events.submit4.writer = "old";
  addTransaction(5, "finish", 8300, { at: 8700, height: 6 });
  add("outcome", "outcome", 8800, { cursor: 2, name: NAME, number: 2, outcome: "finished" });
  events.outcome.result = "5";
  addTransaction(6, "direct", 9100, { at: 9500, height: 7 });
  addRead("final", 9600, 7, "1110011", "null.null");
  addRead("otherFinal", 9601, 7, "1110011", "null.null");
  for (let height = 1; height <= 7; height++) {
    const block = { height, writeCount: 2, sealedMs: 400 * height, charges: [[2, 4097, 64, 1]] };
    add(`block${height}`, "block", 9700 + height, block);
    const changes = { 2: { t: "11" }, 7: { t: "1110011" } }[height] ?? {};
    add(`watch${height}`, "watch", 9800 + height, { stream: 0, height, changes });
  }
  add("end", "faults_ended", 10000);
  for (const node of VOTERS) add(node, "status", 10001, { node, height: 8, role: "", hash: "a" });
  add("first", "delegation", 11000, { ...delegation, number: 1, startHeight: 1, endedHeight: 3 });
  Object.assign(events.first, { state: "reverted", reason: "lease_expired", sequence: 1 });
  add("second", "delegation", 11001, { ...delegation, number: 2, startHeight: 4, endedHeight: 6 });
  Object.assign(events.second, { state: "returned", reason: "finished", sequence: 3 });
  addSlotHolders(add);
  add("corruption", "corruption", 9000, {
    file: "0.log",
    offset: 90,
    syncedOffset: 90,
    setAsideFiles: ["cut-tail"],
  });
  return events;
}

const checkEvents = (events) =>
  checkHistory(Object.values(events).sort((left, right) => left.at - right.at)).violations;

const ALTERATIONS = [
  ["P1 outcomes", "no outcome", (e) => delete e.result2],
  ["P1 outcomes", "disagrees", (e) => (e.result1.code = "rolled_back")],
  ["P1 outcomes", "disagrees", (e) => (e.result3.code = "committed")],
  ["P1 outcomes", "neither", (e) => (e.applied4 = { ...e.applied2, index: 4 })],
  ["P1 durability", "disappeared", (e) => (e.reverted.marks = "1")],
  ["P1 durability", "commit height", (e) => (e.result2.height = 3)],
  [
    "P1 rollbacks",
    "last checkpoint",
    (e) => Object.assign(e.rollback, { marks: "1", sequence: 0 }),
  ],
  ["P1 rollbacks", "hand-back", (e) => (e.first.state = "returned")],
  ["P1 replay", "without `replayed`", (e) => delete e.replayed],
  ["P1 replay", "not replayed", (e) => (e.result2.code = "rolled_back")],
  [
    "P1 replay",
    "not replayed",
    (e) => ([e.submit2.mode, e.result2.code] = ["guarded_replay", "rolled_back"]),
  ],
  ["version guards", "another version", (e) => (e.submit5.guardIndex = 1)],
  ["version guards", "another version", (e) => (e.otherFinal.marks = "1010011")],
  ["P2 single writer", "overlapping", (e) => (e.second.startHeight = 2)],
  ["P2 single writer", "delegated record", (e) => (e.result6.height = 5)],
  ["P2 single writer", "free record", (e) => (e.submit3.at = 7001)],
  ["P2 acknowledgement after end", "after the end", (e) => (e.submit2.at = 7001)],
  ["P3 whole checkpoints", "expected the lock", (e) => e.checkpoint.locks.push("1.0")],
  ["P3 whole checkpoints", "prefix", (e) => (e.checkpoint.marks = "101")],
  ["P3 freshness", "older than", (e) => (e.checkpoint.height = 1)],
  ["P3 freshness", "lacks", (e) => (e.executorRead.marks = "1")],
  ["P4 recovery time", "15 s", (e) => ([e.fault.start, e.first.startHeight] = [-8001, 0])],
  ["P4 recovery time", "15 s", (e) => (e.first.endedHeight = null)],
  [
    "P4 recovery time",
    "15 s",
    (e) => {
      Object.assign(e.fault, { action: "cut_from_clients", at: 17000 });
      e.first.endedHeight = null;
    },
  ],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.action = "cut_from_leader")],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.action = "cut_from_clients")],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.nodes = ["executor-2"])],
  ["P5 healthy reverts", "healthy", (e) => Object.assign(e.fault, { action: "pause", at: 3000 })],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.action = "drain")],
  [
    "forwarding",
    "no commit",
    (e) => {
      Object.assign(e.fault, { action: "cut_from_leader", start: 900, at: 14000 });
      e.result2.at = 14001;
    },
  ],
  ["budget", "wrong charge", (e) => (e.block2.charges = [[2, 4096, 129, 1]])],
  ["budget", "wrong total", (e) => (e.block2.writeCount = e.block2.charges[0][0] = 801)],
  ["budget", "too early", (e) => e.block2.sealedMs--],
  ["conservation", "expected wallets", (e) => e.checkpoint.wallets[2]++],
  ["conservation", "expected wallets", (e) => e.rollback.items.push(1)],
  ["conservation", "twice", (e) => (e.final.marks = "1120011")],
  ["name outcomes", "several", (e) => (e.duplicate = { ...e.outcome, cursor: 3 })],
  ["name outcomes", "cursor", (e) => (e.outcome.cursor = 3)],
  ["name outcomes", "missing or wrong", (e) => delete e.outcome],
  ["name outcomes", "missing or wrong", (e) => (e.outcome.result = "4")],
  ["idempotent delegates", "one origin", (e) => (e.second.origin = 2)],
  ["idempotent delegates", "one fee", (e) => (e.otherFinal.marks = "2110011")],
  ["idempotent delegates", "took effect", (e) => (e.delegate.code = "unavailable")],
  ["fencing", "fenced writer", (e) => (e.submit5.writer = "old")],
  ["slot holders", "distinct", (e) => e.third.sequence++],
  ["slot holders", "distinct", (e) => ([e.counts.counts[3], e.third.sequence] = [2, 4])],
  ["slot holders", "disagrees", (e) => (e.counts.counts = [0, 0, 1, 1])],
  ["slot holders", "disagrees", (e) => (e.counts.counts = [1, 0, 0, 1])],
  ["slot holders", "disagrees", (e) => (e.holder0.code = "rolled_back")],
  ["slot holders", "disagrees", (e) => (e.holder0.code = "outcome_unknown")],
  ["slot holders", "slot epochs", (e) => (e.holder1.code = "too_large")],
  ["corrupt files", "not set aside", (e) => (e.corruption.setAsideFiles = [])],
  ["corrupt files", "torn write", (e) => e.corruption.offset--],
  ["corrupt files", "torn write", (e) => (e.corruption.file = "0.snapshot")],
  ["watches", "silent gap", (e) => delete e.watch4],
  ["watches", "differs", (e) => (e.watch7.changes = {})],
  ["agreement", "hashes differ", (e) => (e["ledger-3"].hash = "b")],
  ["agreement", "no common height", (e) => delete e["ledger-3"]],
  ["agreement", "reads differ", (e) => (e.final.marks = "111001")],
  ["liveness", "failure", (e) => (e.exit = { type: "failure", at: 1, exited: "ledger-1" })],
  ["coverage", "writes per block", (e) => (e.run.matches = 5000)],
  ["coverage", "block fraction", (e) => delete e.block3],
];

test("the valid history passes", () => {
  assert.deepEqual(Object.values(checkEvents(createHistory())).flat(), []);
});

test("time without three voters does not count toward P4", () => {
  const events = createHistory();
  [events.fault.start, events.first.startHeight] = [-8001, 0];
  events.outage = { type: "fault", at: 2000, start: 1000, action: "pause", nodes: VOTERS.slice(2) };
  assert.deepEqual(checkEvents(events)["P4 recovery time"], []);
  events.outage.nodes.pop();
  assert.equal(checkEvents(events)["P4 recovery time"].length, 1);
});

/** Each transaction is `[sentAt, committedAt]`, on an executor that is cut from 20 s to 38 s. */
function countForwardingViolations(transactions, delegationFields) {
  const events = createHistory();
  Object.assign(events.fault, { action: "cut_from_leader", start: 20000, at: 38000 });
  Object.assign(events.first, { endedHeight: null, sequence: 2, ...delegationFields });
  for (const [position, [sentAt, committedAt]] of transactions.entries()) {
    events[`submit${position + 1}`].at = sentAt;
    if (committedAt) events[`result${position + 1}`].at = committedAt;
    else delete events[`result${position + 1}`];
  }
  return checkEvents(events).forwarding.length;
}

// prettier-ignore
const FORWARDING_CASES = [
  ["accepts work that commits in the first 2 s", 0, [[20100, 21500]]],
  ["accepts a commit after 2 s", 0, [[20100, 22001]]],
  ["accepts work that is sent in the last 12 s", 0, [[26000, 39000]]],
  ["accepts the replay of an earlier delegation", 0, [[19000, 39000]], { endedHeight: 3 }],
  ["detects a commit only after the cut", 1, [[20100, 38001]]],
  ["detects work without a result", 1, [[20100]]],
  ["detects stalled work that was sent before the cut", 1, [[19900, 39000]]],
  ["detects stalled work after a commit in the first 2 s", 1, [[20100, 21500], [25999, 39000]]],
  ["detects a commit only by a successor", 1, [[20100, 30000]], { sequence: 0 }],
];

for (const [description, expectedCount, transactions, delegationFields] of FORWARDING_CASES) {
  test(`forwarding ${description}`, () => {
    assert.equal(countForwardingViolations(transactions, delegationFields), expectedCount);
  });
}

test("every check has an alteration", () => {
  assert.deepEqual([...new Set(ALTERATIONS.map(([check]) => check))], Object.keys(CHECKS));
});

for (const [check, expectedText, alterHistory] of ALTERATIONS) {
  test(`${check} detects: ${expectedText}`, () => {
    const events = createHistory();
    alterHistory(events);
    assert.match(checkEvents(events)[check].join("\n"), new RegExp(expectedText));
  });
}
