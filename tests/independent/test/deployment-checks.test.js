/** Shows that every check of a deployment can fail: each case alters a valid history in one way. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { DEPLOYMENT_CHECKS } from "../src/deployment-checks.js";
import { History } from "../src/history.js";
import { PLAYERS } from "../src/markets.js";
import { checkReplicas } from "../src/recovery-checks.js";
import { countDelayedDisconnects } from "../src/show-checks.js";
import { getWeight } from "../src/shows.js";

const NAME = "show/0/0";
const MARKET = "audit/market-m/";

const encodeText = (text) => Buffer.from(text).toString("base64");
const encodeInteger = (value) =>
  Buffer.from(BigUint64Array.of(BigInt(value)).buffer).toString("base64");

const createChange = (height, key, value, delegation = null) => ({
  ...{ height, key, value, version: `${height}.0`, delegation, held: 0, cause: "write" },
});

/** A market is created at height 1, a pool is locked at 2, a table is written at 3, and the show ends at 6. */
function addFeeds(add) {
  const changes = [
    ...PLAYERS.map((p) => createChange(1, `${MARKET}bag/${p}`, encodeText(`item-${p}`))),
    ...PLAYERS.map((p) => createChange(1, `${MARKET}wallet/${p}`, encodeInteger(1e6))),
    createChange(2, `${MARKET}pool/0`, encodeInteger(5), 9),
    createChange(2, `${MARKET}wallet/0`, encodeInteger(1e6 - 5)),
    createChange(3, "audit/t/marks", "#digest"),
    createChange(6, `audit/${NAME}/count`, encodeInteger(3)),
  ];
  const addBatch = (consumer, prefix, after, batchChanges) =>
    add(consumer, "feed", 9000, { consumer, prefix, after, to: 6, changes: batchChanges });
  const view = [...new Map(changes.slice(0, -2).map((change) => [change.key, change])).values()];
  addBatch("main", "audit/", 0, changes);
  addBatch("alternating", MARKET, 1, changes.slice(16, 18));
  addBatch("late", MARKET, undefined, view);
  add("feedError", "feed_error", 9000, { consumer: "main", code: "unavailable" });
  add("keyHistory", "key_history", 9000, {
    key: changes[8].key,
    changes: [changes[8], changes[17]],
  });
  const describeRecord = ({ key, value, version, held, delegation }) => [
    key,
    { value, version, held, lock: delegation },
  ];
  const records = Object.fromEntries(view.map(describeRecord));
  add("listing", "listing", 2400, { prefix: MARKET, height: 3, records });
  add("market", "delegation", 9900, {
    ...{ number: 9, origin: 9, name: "market/m/0", executor: "executor-1" },
    ...{ startHeight: 2, endedHeight: null, state: "active" },
  });
  add("write", "submit", 2000, { kind: "direct", table: "t", index: 0 });
  add("writeResult", "result", 2400, { table: "t", index: 0, code: "committed", height: 3 });

  const backup = { backupHeight: 3, minHeight: 3, maxHeight: 3, hash: "h" };
  add("backup", "backup", 2500, { ...backup, records });
  add("status", "status", 2400, { node: "ledger-1", height: 3, role: "leader", hash: "h" });
  const unlock = ([key, record]) => [key, { ...record, lock: null }];
  add("restore", "restore", 9999, {
    ...{ hash: "h", firstHeight: 1e9, successor: 1e12 },
    records: Object.fromEntries(Object.entries(records).map(unlock)),
    codes: { oldClient: "chain_mismatch", lostFeed: "chain_mismatch", newClient: "ok" },
  });
}

function createState(type, at, delegation, ids) {
  const sum = ids.reduce((sum, id) => sum + getWeight(id), 0);
  const counts = { sequence: ids.length, count: ids.length, markCount: ids.length };
  const frame = type === "frame" && { frameSequence: ids.length, missedCount: 0 };
  return { type, at, delegation, ...counts, id: ids.at(-1) ?? -1, sum, ...frame };
}

/** Transactions 0, 2 and 3 commit. Transaction 1 is lost with executor 3, and 4 is refused after a reset. */
function addShow(add) {
  const createTransaction = (id, start, delegation, sequence, code = "ok") => ({
    ...{ id, writer: "owner", start, appliedAt: start + 1, delegation, sequence, code },
  });
  const createLiveEntries = () => [
    createState("opened", 900, 1, []),
    createState("update", 1001, 1, [0]),
    { type: "message", at: 1002, message: 0 },
    createState("update", 1101, 1, [0, 1]),
    createState("rolled_back", 3000, 1, [0]),
    createState("opened", 4000, 2, [0]),
    createState("update", 4101, 2, [0, 2]),
    createState("update", 4201, 2, [0, 2, 3]),
    { type: "closed", at: 6000, code: "stale_delegation" },
  ];
  const listCommitted = (type) =>
    [[], [0], [0, 2], [0, 2, 3]].map((ids) => createState(type, 8000, 2, ids));
  const closing = { closesAtEnd: true, hasClosed: true };
  const presence = [true, false].map((isConnected) => ({ type: "presence", slot: 4, isConnected }));
  const createRequest = (kind, code) => ({ kind, start: 4200, at: 4300, code });
  const recording = { viewer: "reader", isRecording: true, code: "ok" };
  add("show", "show", 9000, {
    ...{ name: NAME, terms: { recoveryTimeoutMs: 20000 }, count: 3, ids: [0, 2, 3] },
    transactions: [
      createTransaction(0, 1000, 1, 1),
      createTransaction(1, 1100, 1, 2, "rolled_back"),
      createTransaction(2, 4100, 2, 2),
      createTransaction(3, 4200, 2, 3),
      { id: 4, writer: "replaced", start: 4400, code: "unauthorized" },
    ],
    messages: [{ id: 0, sender: "owner", slots: [1, 2], observers: true, afterId: 0, code: "ok" }],
    streams: [
      { viewer: "relayed", ...closing, entries: createLiveEntries() },
      { viewer: "steady", slot: 1, ...closing, entries: [...presence, ...createLiveEntries()] },
      { viewer: "successor", slot: 2, entries: createLiveEntries() },
      { viewer: "delayed", delayMs: 3000, entries: listCommitted("update") },
      { ...recording, entries: listCommitted("frame") },
    ],
    samples: [1000, 2000, 8001].map((at) => ({ at, view: [1], present: [1], absent: [3, 4] })),
    requests: [
      ...["reset", "renew", "join_successor"].map((kind) => createRequest(kind, "ok")),
      ...["old_token", "delayed_join"].map((kind) => createRequest(kind, "unauthorized")),
    ],
    delayedRead: { readHeight: 2, hasValues: false },
  });
  const stream = { ...recording, entries: listCommitted("frame") };
  add("replay", "show_replay", 9500, { name: NAME, stream });
  const identity = { origin: 1, name: NAME, executor: "executor-3" };
  add("first", "delegation", 9900, {
    ...{ ...identity, number: 1, startHeight: 1, endedHeight: 3 },
    ...{ state: "reverted", reason: "lease_expired" },
  });
  add("second", "delegation", 9900, {
    ...{ ...identity, number: 2, executor: "executor-2", startHeight: 4, endedHeight: 6 },
    ...{ state: "returned", reason: "finished" },
  });
  add("outcome", "outcome", 4800, { name: NAME, height: 6, outcome: "finished" });
  add("fault", "fault", 2000, { action: "kill", nodes: ["executor-3"], start: 1200 });
}

/** Returns the events by label. Block `height` is first seen at `800 * height` ms. */
function createHistory() {
  const events = {};
  const add = (label, type, at, fields) =>
    (events[label] = { type, at, ...JSON.parse(JSON.stringify(fields)) });
  add("run", "run", 0, { deployment: true, "upgrade-to": "next" });
  for (let height = 1; height <= 8; height++)
    add(`block${height}`, "block", 800 * height, { height });
  addFeeds(add);
  addShow(add);

  add("zones", "zones", 0, { zones: { "executor-1": "a", "executor-2": "b" } });
  add("placement", "placement", 5600, {
    height: 7,
    delegations: { 9: ["executor-1", "executor-2"] },
  });
  add("zoneFault", "fault", 9000, {
    action: "pause",
    zone: "a",
    nodes: ["executor-1"],
    start: 5700,
  });

  add("upgrade", "upgrade", 5000, { start: 4000 });
  const versions = { previousVersion: 6, version: 6 };
  add("refusal", "finalization", 4500, { ...versions, oldVoters: ["ledger-2"], exitCode: 1 });
  events.refusal.output = "ledger-2 lacks version 7";
  add("finalization", "finalization", 4900, {
    ...versions,
    version: 7,
    oldVoters: [],
    exitCode: 0,
  });
  add("oldBinary", "old_binary", 4950, { exitCode: 1 });

  add("coldWrite", "cold_write", 200, { index: 7, start: 100, code: "committed" });
  add("coldRead", "cold_read", 400, { start: 300, counts: [[7, 1]] });
  add("replaced", "replacement_match", 9000, {
    name: "replacement/0/0",
    entries: [[1, 0], [2, 255], [2, 1]], // prettier-ignore
    calls: [0, 1].map((input) => ({ input, start: 1000 * input, code: "committed" })),
    replacements: [
      { version: 2, at: 500, code: "committed" },
      { version: 3, at: 900, code: "program_rejected" },
    ],
  });
  return events;
}

const indexEvents = (events) =>
  new History(Object.values(events).sort((left, right) => left.at - right.at));

const listFindings = (check, events) =>
  Array.from(check(indexEvents(events)), ([description]) => description);

const getEntries = (events, viewer) =>
  events.show.streams.find((stream) => stream.viewer === viewer).entries;
const getRequest = (events, kind) => events.show.requests.find((request) => request.kind === kind);
const alterRelayed = (events, index, fields) =>
  Object.assign(getEntries(events, "relayed")[index], fields);

/** Removes the frame of transaction 2 from the recording, and marks the hole. */
function markHole(events) {
  events.replay.stream.entries.splice(2, 1);
  events.replay.stream.entries[2].missedCount = 1;
}

function makeListedPoolStale(events) {
  delete events.listing.records[`${MARKET}pool/0`];
  events.market.endedHeight = 3;
}

// prettier-ignore
const ALTERATIONS = [
  ["P7 upgrade", "reverted a delegation", (e) => (e.upgrade.start = 2000)],
  ["P7 upgrade", "stopped a match", (e) => (e.show.transactions[2].appliedAt = 10101)],
  ["P7 upgrade", "exactly if", (e) => Object.assign(e.refusal, { exitCode: 0, version: 7 })],
  ["P7 upgrade", "exactly if", (e) => (e.finalization.version = 6)],
  ["P7 upgrade", "does not name", (e) => (e.refusal.output = "")],
  ["P7 upgrade", "old binary ran", (e) => (e.oldBinary.exitCode = null)],
  ["P8 order", "different changes", (e) => e.alternating.changes.pop()],
  ["P8 order", "different changes", (e) => (e.alternating.changes[0].cause = "lock")],
  ["P8 order", "exceeds its heights", (e) => (e.alternating.after = 2)],
  ["P8 order", "out of order", (e) => e.main.changes.push(e.main.changes.at(-1))],
  ["P8 order", "out of order", (e) => e.main.changes.reverse()],
  ["P8 order", "not the settled view", (e) => e.late.changes.pop()],
  ["P8 order", "a feed failed", (e) => (e.feedError.code = "gap")],
  ["P8 order", "a key's history", (e) => e.keyHistory.changes.shift()],
  ["P8 copies", "differs from the ledger", (e) => e.main.changes.splice(17, 1)],
  ["P8 copies", "other unlocked records", (e) => e.main.changes.shift()],
  ["P8 copies", "other unlocked records", (e) => delete e.listing.records[`${MARKET}bag/0`]],
  ["P8 copies", "other unlocked records", (e) => (e.listing.records[`${MARKET}pool/0`].lock = null)],
  ["P8 copies", "expected the lock 9", (e) => (e.main.changes[16].delegation = null)],
  ["P8 copies", "keeps a deleted record", makeListedPoolStale],
  ["P8 copies", "a direct write has no change", (e) => e.main.changes.splice(18, 1)],
  ["P8 whole checkpoints", "not conserved", (e) => (e.main.changes[17].height = 3)],
  ["P8 whole checkpoints", "not conserved", (e) => (e.main.changes[0].value = encodeText("item-1"))],
  ["P8 privacy", "private record", (e) => (e.main.changes[19].height = 5)],
  ["P9 subscribers", "a silent gap", (e) => getEntries(e, "relayed").splice(6, 1)],
  ["P9 subscribers", "a silent gap", (e) => alterRelayed(e, 5, createState("opened", 0, 2, [0, 2]))],
  ["P9 subscribers", "does not have", (e) => alterRelayed(e, 1, { count: 0 })],
  ["P9 subscribers", "kept a lost update", (e) => alterRelayed(e, 4, { id: 1 })],
  ["P9 subscribers", "without `rolled_back`", (e) => getEntries(e, "relayed").splice(4, 1, { type: "updates_dropped" })],
  ["P9 subscribers", "ended on a lost state", (e) => getEntries(e, "relayed").splice(4, 4)],
  ["P9 subscribers", "missing without notice", (e) => getEntries(e, "relayed").splice(7, 1)],
  ["P9 subscribers", "outlived", (e) => (e.show.streams[0].hasClosed = false)],
  ["P9 recordings", "does not follow", (e) => e.replay.stream.entries.splice(2, 1)],
  ["P9 recordings", "rolled back", (e) => (getEntries(e, "reader")[2].id = 1)],
  ["P9 recordings", "another sequence", (e) => (e.show.transactions[2].sequence = 3)],
  ["P9 recordings", "the start is missing", (e) => getEntries(e, "reader").shift()],
  ["P9 recordings", "ends before", (e) => getEntries(e, "reader").pop()],
  ["P9 recordings", "a read failed", (e) => (e.replay.stream.code = "not_found")],
  ["P9 recordings", "a hole without", (e) => (markHole(e), (e.fault.action = "pause"))],
  ["P9 delayed tokens", "after 2999 ms", (e) => (getEntries(e, "delayed")[3].at = 7199)],
  ["P9 delayed tokens", "not committed", (e) => (getEntries(e, "delayed")[2].id = 1)],
  ["P9 delayed tokens", "not committed", (e) => getEntries(e, "delayed").push({ type: "message" })],
  ["P9 delayed tokens", "on an executor", (e) => (getRequest(e, "delayed_join").code = "ok")],
  ["P9 delayed tokens", "private record", (e) => (e.show.delayedRead.hasValues = true)],
  ["show outcomes", "distinct", (e) => (e.show.count = 4)],
  ["show outcomes", "disagrees", (e) => (e.show.transactions[1].code = "ok")],
  ["show outcomes", "neither", (e) => (e.show.transactions[1].code = "unavailable")],
  ["presence", "an observer", (e) => getEntries(e, "relayed").push(getEntries(e, "steady")[0])],
  ["presence", "do not alternate", (e) => (getEntries(e, "steady")[1].isConnected = true)],
  ["presence", "slot 3 stayed wrong", (e) => e.show.samples.forEach(({ view }) => view.push(3))],
  ["presence", "slot 1 stayed wrong", (e) => e.show.samples.forEach(({ view }) => view.pop())],
  ["presence", "reported as gone", (e) => e.show.samples[1].view.pop()],
  ["messages", "not a recipient", (e) => (e.show.messages[0].observers = false)],
  ["messages", "not a recipient", (e) => (e.show.messages[0].slots = [2])],
  ["messages", "refused", (e) => (e.show.messages[0].code = "unavailable")],
  ["messages", "forbidden", (e) => (e.show.messages[0].sender = "leaving")],
  ["messages", "repeated", (e) => getEntries(e, "relayed").push({ type: "message", message: 0 })],
  ["messages", "overtook", (e) => (e.show.messages[0].afterId = 1)],
  ["seats", "wrote after", (e) => (e.show.transactions[4].appliedAt = 4401)],
  ["seats", "before the reset opened", (e) => (getRequest(e, "old_token").code = "ok")],
  ["seats", "was removed", (e) => (getEntries(e, "successor").at(-1).code = "unauthorized")],
  ["seats", "was refused", (e) => (getRequest(e, "join_successor").code = "unauthorized")],
  ["seats", "renewed token", (e) => (getEntries(e, "steady").at(-1).code = "unauthorized")],
  ["program replacement", "skipped", (e) => e.replaced.entries.splice(1, 1)],
  ["program replacement", "repeated", (e) => e.replaced.entries.push([2, 255])],
  ["program replacement", "after its trap", (e) => e.replaced.entries.push([3, 255])],
  ["program replacement", "replaced program", (e) => (e.replaced.calls[0].start = 501)],
  ["program replacement", "disagrees", (e) => (e.replaced.replacements[0].code = "unavailable")],
  ["program replacement", "each committed input", (e) => e.replaced.entries.pop()],
  ["recovery timeouts", "not recovered", (e) => (e.fault.action = "partition")],
  ["zones", "its primary's zone", (e) => (e.zones.zones["executor-2"] = "a")],
  ["zones", "reverted a protected", (e) => Object.assign(e.market, { state: "reverted", endedHeight: 8 })],
  ["imported records", "from 1 to 1", (e) => (e.coldRead.counts[0][1] = 0)],
  ["imported records", "from 0 to 0", (e) => (e.coldWrite.code = "overloaded")],
  ["imported records", "from 0 to 0", (e) => e.coldRead.counts.push([8, null])],
  ["backups", "expected a height", (e) => (e.backup.minHeight = 4)],
  ["backups", "a backup has another", (e) => (e.status.hash = "other")],
  ["backups", "the restore has another", (e) => (e.restore.hash = "other")],
  ["backups", "repeats numbers", (e) => (e.restore.successor = 10)],
  ["backups", "differs", (e) => (e.restore.records[`${MARKET}wallet/0`].held = 1)],
  ["backups", "differs", (e) => delete e.restore.records[`${MARKET}bag/0`]],
  ["backups", "is locked", (e) => (e.restore.records[`${MARKET}pool/0`].lock = 9)],
  ["backups", "own clients", (e) => (e.restore.codes.oldClient = "ok")],
  ["backups", "own clients", (e) => (e.restore.codes.lostFeed = "ok")],
  ["deployment coverage", "no restored records", (e) => delete e.restore],
  ["deployment coverage", "no transactions during the upgrade", (e) => delete e.upgrade],
];

// prettier-ignore
const VALID_ALTERATIONS = [
  ["no alteration", () => {}],
  ["a marked hole after a kill", markHole],
  ["a gap after `updates_dropped`", (e) => getEntries(e, "relayed").splice(6, 1, { type: "updates_dropped" })],
  ["a record that a periodic checkpoint deleted", (e) => delete e.listing.records[`${MARKET}pool/0`]],
];

for (const [description, alterHistory] of VALID_ALTERATIONS) {
  test(`every check accepts ${description}`, () => {
    const events = createHistory();
    alterHistory(events);
    for (const [name, check] of Object.entries(DEPLOYMENT_CHECKS)) {
      assert.deepEqual(listFindings(check, events), [], name);
    }
  });
}

test("every check has an alteration", () => {
  assert.deepEqual([...new Set(ALTERATIONS.map(([name]) => name))], Object.keys(DEPLOYMENT_CHECKS));
});

for (const [name, expectedText, alterHistory] of ALTERATIONS) {
  test(`${name} detects: ${expectedText}`, () => {
    const events = createHistory();
    alterHistory(events);
    assert.match(
      listFindings(DEPLOYMENT_CHECKS[name], events).join("\n"),
      new RegExp(expectedText),
    );
  });
}

test("a stall of the chain restarts the time of a disconnect, and a move counts as bug 378", () => {
  const checkDisconnect = (alterHistory) => {
    const events = createHistory();
    const createSample = (_, index) => ({ at: 1000 * index, view: [3], present: [], absent: [3] });
    events.show.samples = Array.from({ length: 10 }, createSample);
    alterHistory(events);
    const findings = listFindings(DEPLOYMENT_CHECKS.presence, events);
    return [findings.length, countDelayedDisconnects(indexEvents(events))];
  };
  const addStall = (durationMs) => (events) =>
    ([events.block2.sealedMs, events.block3.sealedMs] = [0, durationMs]);
  const addMove = (at) => (events) =>
    events.show.streams.push({ viewer: "owner", entries: [{ type: "opened", at }] });
  assert.deepEqual(checkDisconnect(addStall(1000)), [1, 0]);
  assert.deepEqual(checkDisconnect(addStall(1001)), [0, 0]);
  assert.deepEqual(checkDisconnect(addMove(3000)), [0, 1]);
  assert.deepEqual(checkDisconnect(addMove(2000)), [1, 0]);
});

test("a replica's silence counts from the end of its own fault", () => {
  const countFindings = (faultEnd) =>
    listFindings(checkReplicas, {
      read: { type: "read", at: 0, source: "replica-1", table: "t" },
      fault: { type: "fault", start: 1, at: faultEnd, action: "pause", nodes: ["replica-1"] },
      end: { type: "faults_ended", at: 30000 },
    }).length;
  assert.deepEqual([15000, 14999].map(countFindings), [0, 1]);
});
