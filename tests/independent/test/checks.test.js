/** Shows that every check can fail: each case alters a valid history in one way. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { BURST_BALANCE, BURST_FEE } from "../src/bursts.js";
import { checkHistory, CHECKS } from "../src/checks.js";
import { ESCROW_PLAYERS, JOIN_FEE } from "../src/escrows.js";
import { PLAYERS, RAKE, STAKE, TIP } from "../src/markets.js";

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
 * Match 0 adds players 2 and 3, releases 3 and finishes, which pays player 0 while match 1 locks that
 * wallet. Match 1 then times out.
 */
function addMarket(add) {
  const names = [0, 1].map((match) => `market/m/${match}`);
  for (const [match, name] of names.entries()) {
    const fees = [{ player: 1, amount: 107 }];
    add(`match${match}`, "market_match", 100, { market: "m", name, match, winner: 0, fees });
    const [number, endedHeight] = [4 + match, 3 + match];
    const [reason, executor] = [["finished", "timed_out"][match], "executor-4"];
    add(`marketOutcome${match}`, "outcome", 8760 + match, {
      ...{ cursor: 2 + match, height: endedHeight, name, number, outcome: reason },
    });
    add(`marketDelegation${match}`, "delegation", 11003, {
      ...{ number, name, executor, startHeight: 1, endedHeight, state: "returned", reason },
    });
  }
  add("join", "market_join", 8900, { name: names[0], player: 2, code: "ok" });
  add("marketFinish", "market_finish", 8900, { name: names[0], code: "committed" });
  const addListing = (label, height, changes, locks, isFinal) => {
    const values = {
      ...Object.fromEntries(PLAYERS.map((player) => [`wallet/${player}`, 1e6])),
      ...Object.fromEntries(PLAYERS.map((player) => [`bag/${player}`, `item-${player}`])),
      ...{ "wallet/2": 1e6 - STAKE, "wallet/3": 1e6 - STAKE - TIP, "arena/0/tip/3": TIP },
      ...{ "stake/0/2": STAKE, "stake/0/3": STAKE, "arena/0/unit/2": "unit", ...changes },
    };
    const records = Object.fromEntries(Object.entries(values).map(([k, value]) => [k, { value }]));
    [records["pool/0"].count, records["pool/1"].count] = [2, 0];
    for (const [lock, pattern] of Object.entries(locks)) {
      for (const key in records) if (pattern.test(key)) records[key].lock = lock;
    }
    return add(label, "market", 8950, { market: "m", height, records, isFinal });
  };
  const secondLock = { "5.0": /pool.1|stake.1|wallet.0/ };
  const live = {
    "wallet/0": 1e6 - STAKE,
    "wallet/1": 1e6 - 214,
    "pool/1": 107,
    "stake/1/0": STAKE,
  };
  const paid = { "pool/0": 0, treasury: RAKE };
  const refunded = { "wallet/0": 1e6 + 100, "wallet/1": 1e6 - 107, "pool/1": 0, "stake/1/0": 0 };
  addListing(
    "live",
    2,
    { ...live, "pool/0": 107 },
    { 4.2: /pool.0|stake.0|arena|wallet.2/, ...secondLock },
  );
  addListing("held", 3, { ...live, ...paid }, secondLock).records["wallet/0"].held = 100;
  addListing("settled", 4, { ...paid, ...refunded }, {}, true);
}

/** A program's match fails over from executor 1 to executor 2, beside a congested route's match. */
function addProgramAndRoute(add) {
  const name = "program/0/0";
  for (const [index, vote] of [0, 100, 1].entries()) {
    const reply = `1 of ${index + 1} votes`;
    add(`call${index}`, "call", 8900, {
      name,
      vote,
      start: 8800,
      delegation: 6,
      reply,
      code: "committed",
    });
  }
  add("forbidden", "forbidden_request", 8900, { name, request: "add", code: "unauthorized" });
  add("votes", "votes", 9000, { name, votes: [0, 100, 1], balances: [100, 100] });
  add("protected", "placement", 910, {
    height: 2,
    delegations: { 6: ["executor-1", "executor-2"] },
  });
  add("promoted", "placement", 7001, { height: 3, delegations: { 6: ["executor-2", null] } });
  const lifetime = { startHeight: 1, endedHeight: 8, state: "returned", reason: "revoked" };
  add("program", "delegation", 11004, { number: 6, name, executor: "executor-2", ...lifetime });
  add("impairment", "impairment", 9000, { route: "congested", name: "route/0", start: 500 });
  add("route", "delegation", 11005, {
    number: 7,
    name: "route/0",
    executor: "executor-4",
    ...lifetime,
  });
}

/** One request of a burst is granted, one conflicts with it, and one has a guard that fails. */
function addBurst(add) {
  const burst = "burst/0";
  const requests = [
    { kind: "valid", poolKey: "pool/0", codes: ["ok"], origin: 20 },
    { kind: "conflicting", poolKey: "pool/0", codes: ["delegated"] },
    { kind: "failed_guard", poolKey: "pool/2", codes: ["operation_failed"] },
  ];
  for (const [index, request] of requests.entries()) {
    const fields = { burst, name: `${burst}/${index}`, walletKey: `wallet/${index}` };
    add(`burstRequest${index}`, "burst_request", 8900, { ...fields, ...request });
  }
  add("burstDelegation", "delegation", 11007, {
    ...{ number: 20, origin: 20, name: `${burst}/0`, executor: "executor-4", startHeight: 1 },
  });
  const amounts = { "wallet/0": BURST_BALANCE - BURST_FEE, "pool/0": BURST_FEE };
  add("burst", "burst", 8950, { burst, height: 5, amounts });
}

/** Player 1 joins an escrow's match, and its finish overtakes player 2. A private match ends with it. */
function addEscrowAndSecret(add) {
  const [name, secretName] = ["escrow/0/0", "secret/0/0"];
  add("escrowOutcome", "outcome", 8770, { cursor: 4, height: 6, name, outcome: "finished" });
  add("escrow", "delegation", 11006, {
    ...{ number: 8, name, executor: "executor-4", startHeight: 1, endedHeight: 6 },
    ...{ state: "returned", reason: "finished" },
  });
  add("joined", "escrow_join", 8900, { name, player: 1, codes: ["ok", "ok", "ok"] });
  add("overtaken", "escrow_join", 8900, { name, player: 2, codes: ["join_refunded"] });
  const wallets = Object.fromEntries(ESCROW_PLAYERS.map((player) => [`wallet/${player}`, 1e6]));
  wallets["wallet/1"] -= JOIN_FEE;
  const temporary = { "temporary/pot/fees": JOIN_FEE, "temporary/unit/0": 1 };
  add("liveEscrow", "escrow", 8950, {
    name,
    height: 5,
    amounts: { ...wallets, treasury: 1e6, ...temporary },
  });
  add("finalEscrow", "escrow", 8950, {
    name,
    height: 6,
    amounts: { ...wallets, treasury: 1e6 + JOIN_FEE },
    isFinal: true,
  });

  add("secretOutcome", "outcome", 8771, { cursor: 5, height: 6, name: secretName });
  const addAnswer = (label, reader, height, index) =>
    add(label, "private_answer", 8950, {
      reader,
      source: "read",
      height,
      hands: [{ name: secretName, index }],
    });
  addAnswer("ownHand", "player", 5, 0);
  addAnswer("publicHand", "anonymous", 6, 1);
  add("published", "published", 9000, { name: secretName, isPublic: true });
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
  addRead("reverted", 7000, 3, "11", "1.1");
  add("rollback", "state", 7100, { source: "rollback", ...state });
  add("replayed", "replayed", 7500, { writer: "w" });
  add("fenced", "fenced", 8100, { writer: "old" });
  addTransaction(4, "apply", 8200, { at: 8201, code: "displaced" });
  events.submit4.writer = "old";
  addTransaction(5, "finish", 8300, { at: 8700, height: 6 });
  add("outcome", "outcome", 8800, { cursor: 6, name: NAME, number: 2, outcome: "finished" });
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
  events.first.reassign = true;
  addSlotHolders(add);
  addMarket(add);
  addProgramAndRoute(add);
  addEscrowAndSecret(add);
  addBurst(add);
  add("invalid", "invalid_request", 8900, { name: "refused/0", code: "operation_failed" });
  add("refusedRecords", "refused_records", 9000, { keys: [] });
  add("drain", "drain", 9000, { node: "executor-3", start: 8000, exitCode: 0 });
  events.final.source = "replica-1";
  events.block3.charges = [[2, 4097, 2, 1, [4000, 94]]];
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

const EXPIRED = { state: "reverted", reason: "lease_expired" };

/** The primary of the program's match is killed, and the match reverts instead of failing over. */
function revertProtectedMatch(events) {
  delete events.promoted;
  Object.assign(events.program, { ...EXPIRED, executor: "executor-1", endedHeight: 3 });
}

/** The first delegation reverts with `reason` at 7 s, under a congested cut from `start` to `at`. */
function revertUnderCongestion(events, reason, start, at) {
  Object.assign(events.fault, { action: "cut_from_clients_congested", start, at });
  events.first.reason = reason;
}

/** A call waits for 25 blocks, in which `primary` serves its match. */
function delayCall(events, primary) {
  Object.assign(events.call2, { start: 20000, at: 31000 });
  events.program.endedHeight = null;
  for (let index = 1; index <= 25; index++) {
    const sample = { height: 10 + index, delegations: { 6: [primary, null] } };
    events[`sample${index}`] = { type: "placement", at: 20000 + 400 * index, ...sample };
  }
}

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
  ["P1 rollbacks", "a recovery lost", (e) => ([e.first.recovered, e.second.sequence] = [true, 1])],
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
  ["P2 single writer", "free record", (e) => ((e.submit3.at = 7001), (e.first.reassign = false))],
  ["P2 single writer", "a free record", (e) => ((e.submit3.at = 7001), (e.second.startHeight = 3))],
  ["P2 single writer", "reserved record", (e) => delaySuccessor(e, 3)],
  ["P2 acknowledgement after end", "after the end", (e) => (e.submit2.at = 7001)],
  ["P3 whole checkpoints", "expected the lock", (e) => e.checkpoint.locks.push("1.0")],
  ["P3 whole checkpoints", "prefix", (e) => (e.checkpoint.marks = "101")],
  ["P3 freshness", "older than", (e) => (e.checkpoint.height = 1)],
  ["P3 freshness", "lacks", (e) => (e.executorRead.marks = "1")],
  ["P4 recovery time", "15 s", (e) => ([e.fault.start, e.first.startHeight] = [-8001, 0])],
  ["P4 recovery time", "15 s", (e) => (e.first.endedHeight = null)],
  ...["cut_from_clients", "cut_from_clients_congested"].map((action) => [
    "P4 recovery time",
    "15 s",
    (e) => {
      Object.assign(e.fault, { action, at: 17000 });
      e.first.endedHeight = null;
    },
  ]),
  [
    "P4 recovery time",
    "15 s",
    (e) => ([e.promoted.delegations[6][0], e.program.endedHeight] = ["executor-1", null]),
  ],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.action = "cut_from_leader")],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.action = "cut_from_executors")],
  [
    "P5 healthy reverts",
    "healthy",
    (e) => ([e.fault.action, e.first.reason] = ["cut_from_clients", "revoked"]),
  ],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.action = "cut_from_clients")],
  ["P5 healthy reverts", "healthy", (e) => revertUnderCongestion(e, "lease_expired", -3000, 9000)],
  ["P5 healthy reverts", "healthy", (e) => revertUnderCongestion(e, "revoked", -1000, 9000)],
  ["P5 healthy reverts", "healthy", (e) => revertUnderCongestion(e, "revoked", -3000, 4000)],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.nodes = ["executor-2"])],
  ["P5 healthy reverts", "healthy", (e) => Object.assign(e.fault, { action: "pause", at: 3000 })],
  ["P5 healthy reverts", "healthy", (e) => (e.fault.action = "drain")],
  ["P6 standbys", "other executor was healthy", revertProtectedMatch],
  ["P6 standbys", "attached standby", revertProtectedMatch],
  [
    "P6 standbys",
    "other executor was healthy",
    (e) => {
      revertProtectedMatch(e);
      e.fault.nodes = ["executor-2"];
    },
  ],
  [
    "P6 standbys",
    "other executor was healthy",
    (e) => {
      revertProtectedMatch(e);
      e.program.reason = "revoked";
    },
  ],
  [
    "P6 standbys",
    "other executor was healthy",
    (e) => {
      revertProtectedMatch(e);
      e.fault.action = "partition_inbound";
      e.detached = {
        type: "placement",
        at: 1500,
        height: 2,
        delegations: { 6: ["executor-1", null] },
      };
    },
  ],
  ["drains", "exit code 0", (e) => (e.drain.exitCode = null)],
  ["drains", "exit code 0", (e) => (e.drain.at = 38001)],
  [
    "drains",
    "reverted",
    (e) => {
      e.fault.action = "drain";
      Object.assign(e.drain, { node: "executor-1", start: 1000 });
    },
  ],
  ["replicas", "no default read", (e) => (e.end.at = 24601)],
  ["handle continuity", "refused", (e) => (e.call2.code = "unauthorized")],
  ["handle continuity", "waited", (e) => delayCall(e, "executor-2")],
  ["reassignment", "no successor", (e) => (e.second.startHeight = 14)],
  ["reassignment", "preceded", (e) => (e.second.startHeight = 8)],
  [
    "reassignment",
    "after a revoke",
    (e) => ([e.first.reason, e.second.startHeight] = ["revoked", 3]),
  ],
  ["recoveries", "ends where it starts", (e) => (e.first.recovered = true)],
  [
    "recoveries",
    "overwrote",
    (e) => {
      e.first.recovered = true;
      Object.assign(e.second, { executor: e.first.executor, startHeight: 8, endedHeight: 8 });
    },
  ],
  ["impaired routes", "healthy match", (e) => (e.route.endedHeight = 5)],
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
  ["budget", "invalid bundle", (e) => (e.block3.charges = [[2, 4097, 2, 1, []]])],
  ["budget", "invalid bundle", (e) => (e.block3.charges = [[2, 4097, 1, 1, [4000, 94]]])],
  ["budget", "invalid bundle", (e) => (e.block3.charges = [[2, 4097, 2, 1, [4030, 64]]])],
  ["budget", "invalid bundle", (e) => (e.block3.charges[0][0] = 481)],
  ["budget", "too early", (e) => e.block2.sealedMs--],
  ["conservation", "expected wallets", (e) => e.checkpoint.wallets[2]++],
  ["conservation", "expected wallets", (e) => e.rollback.items.push(1)],
  ["conservation", "twice", (e) => (e.final.marks = "1120011")],
  ["payments", "expected the amount", (e) => delete e.held.records["wallet/0"].held],
  ["payments", "expected the amount", (e) => (e.settled.records["wallet/0"].value += 100)],
  ["payments", "expected the amount", (e) => (e.settled.records["wallet/1"].value += 107)],
  ["payments", "expected the amount", (e) => (e.marketOutcome1.height = 5)],
  ["payments", "expected the amount", (e) => delete e.settled.records.treasury],
  ["payments", "free record", (e) => (e.settled.records["wallet/0"] = { value: 1e6, held: 100 })],
  ["payments", "disagrees", (e) => (e.marketFinish.code = "rolled_back")],
  [
    "changing keys",
    "each item once",
    (e) => (e.live.records["arena/0/item/2"] = { value: "item-2" }),
  ],
  ["changing keys", "each item once", (e) => delete e.live.records["bag/2"]],
  ["changing keys", "another checkpoint", (e) => delete e.live.records["arena/0/unit/2"]],
  ["changing keys", "expected the lock", (e) => delete e.live.records["wallet/2"].lock],
  ["changing keys", "expected the lock", (e) => (e.live.records["arena/0/unit/2"].lock = "4.1")],
  ["changing keys", "expected the lock", (e) => (e.settled.records["stake/0/2"].lock = "4.2")],
  ["changing keys", "still locked", (e) => (e.live.records["wallet/3"].lock = "4.2")],
  ["payments", "expected the amount", (e) => (e.join.code = "join_refunded")],
  ["changing keys", "addition", (e) => (e.join.code = "delegated")],
  [
    "payments",
    "expected the amount",
    (e) => {
      e.join.code = "outcome_unknown";
      e.settled.records["stake/0/2"].value = 0;
    },
  ],
  ["changing keys", "addition", (e) => (e.join.player = 4)],
  ["joins", "a charge of 0 or 13", (e) => (e.liveEscrow.amounts["wallet/1"] -= JOIN_FEE)],
  ["joins", "a charge of 0 ", (e) => (e.finalEscrow.amounts["wallet/2"] -= JOIN_FEE)],
  ["joins", "a charge of 0 ", (e) => (e.escrowOutcome.outcome = "abandoned")],
  ["joins", "a charge of 0 ", (e) => (e.joined.codes = ["delegated"])],
  ["joins", "a charge of 13", (e) => (e.overtaken.codes = ["outcome_unknown", "already_added"])],
  ["joins", "a charge of 0 ", (e) => (e.joined.codes = ["outcome_unknown"])],
  [
    "joins",
    "a charge of 13",
    (e) => {
      e.overtaken.codes = ["outcome_unknown"];
      e.finalKeys = { type: "final_keys", at: 9000, name: e.overtaken.name, keys: ["e/seat/2"] };
    },
  ],
  ["payments", "expected the amount", (e) => (e.join.code = "outcome_unknown")],
  ["temporary records", "a total", (e) => (e.finalEscrow.amounts.treasury -= JOIN_FEE)],
  ["temporary records", "until the outcome", (e) => (e.liveEscrow.height = 6)],
  ["temporary records", "until the outcome", (e) => (e.finalEscrow.height = 5)],
  ["private records", "before the outcome", (e) => (e.publicHand.height = 5)],
  ["private records", "before the outcome", (e) => (e.ownHand.hands[0].index = 1)],
  ["private records", "before the outcome", (e) => (e.ownHand.reader = "anonymous")],
  ["private records", "withheld", (e) => (e.published.isPublic = false)],
  ["refusals", "succeeded", (e) => (e.invalid.code = "ok")],
  ["refusals", "succeeded", (e) => (e.route.name = "refused/0")],
  ["refusals", "wrote a record", (e) => e.refusedRecords.keys.push("audit/refused/0")],
  ["bursts", "one of the codes", (e) => (e.burstRequest2.kind = "valid")],
  ["bursts", "one of the codes", (e) => (e.burstRequest0.kind = "overdraft")],
  ["bursts", "one of the codes", (e) => (e.burstRequest1.poolKey = "pool/1")],
  ["bursts", "overlapping", (e) => (e.route.name = "burst/0/1")],
  ["bursts", "disagrees", (e) => (e.burstRequest0.codes = ["overloaded"])],
  ["bursts", "disagrees", (e) => (e.burstRequest1.codes = ["ok"])],
  ["bursts", "another name's", (e) => e.burstRequest0.origin++],
  ["bursts", "wrong balance", (e) => (e.burst.amounts["wallet/0"] *= 2)],
  ["bursts", "wrong balance", (e) => (e.burst.amounts["wallet/2"] = BURST_BALANCE)],
  ["bursts", "wrong balance", (e) => (e.marketOutcome1.name = "burst/0/0")],
  ["programs", "each committed input once", (e) => e.votes.votes.push(1)],
  ["programs", "each committed input once", (e) => e.votes.votes.pop()],
  ["programs", "reordered", (e) => e.votes.votes.reverse()],
  ["programs", "expected the reply", (e) => (e.call2.reply = "2 of 4 votes")],
  ["programs", "without a revert", (e) => (e.call2.code = "rolled_back")],
  ["token scopes", "beyond", (e) => (e.forbidden.code = "applied")],
  ["token scopes", "balance", (e) => e.votes.balances[0]--],
  ["name outcomes", "several", (e) => (e.duplicate = { ...e.outcome, cursor: 7 })],
  ["name outcomes", "cursor", (e) => (e.outcome.cursor = 5)],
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
  ["agreement", "another state", (e) => (e["ledger-3"].divergenceCount = 1)],
  ["agreement", "another state", (e) => (e["ledger-3"].agreement = "disputed")],
  ["agreement", "no common height", (e) => delete e["ledger-3"]],
  ["agreement", "reads differ", (e) => (e.final.marks = "111001")],
  ["liveness", "failure", (e) => (e.exit = { type: "failure", at: 1, exited: "ledger-1" })],
  ["coverage", "writes per block", (e) => (e.run.matches = 5000)],
  ["coverage", "refusals of a token", (e) => (e.forbidden.code = "displaced")],
  ["coverage", "a player may read", (e) => (e.ownHand.hands = [])],
  ["coverage", "reads on the replica", (e) => delete e.final.source],
  ["coverage", "block fraction", (e) => delete e.block3],
];

test("the valid history passes", () => {
  assert.deepEqual(Object.values(checkEvents(createHistory())).flat(), []);
});

test("P5 reports an automatic revoke that reverts after 10 s of a congested cut", () => {
  const events = createHistory();
  revertUnderCongestion(events, "revoked", -3000, 9000);
  assert.equal(checkEvents(events)["P5 healthy reverts"].length, 1);
  events.fault.action = "cut_from_clients";
  assert.equal(checkEvents(events)["P5 healthy reverts"].length, 1);
});

test("P6 allows a revert when both executors fail", () => {
  const events = createHistory();
  revertProtectedMatch(events);
  events.pause = { type: "fault", at: 8000, start: 800, action: "pause", nodes: ["executor-2"] };
  assert.deepEqual(checkEvents(events)["P6 standbys"], []);
});

test("an executor's fault may end the match of an impaired route", () => {
  const events = createHistory();
  Object.assign(events.route, { executor: "executor-1", endedHeight: 3 });
  assert.deepEqual(checkEvents(events)["impaired routes"], []);
});

test("a call may wait for a faulty executor", () => {
  const events = createHistory();
  delayCall(events, "executor-1");
  events.fault.at = 25000;
  assert.deepEqual(checkEvents(events)["handle continuity"], []);
});

test("only a revoke of the reverted delegation excuses a missing replay", () => {
  const events = createHistory();
  events.result2.code = "rolled_back";
  events.revoke = { type: "revoke", at: 1200, name: NAME };
  assert.deepEqual(checkEvents(events)["P1 replay"], []);
  for (const at of [100, 8001]) {
    events.revoke.at = at;
    assert.match(checkEvents(events)["P1 replay"].join(), /not replayed/);
  }
});

test("a revoke excuses only the revert of a delegation that it can name", () => {
  for (const [event, expectedCount] of [
    [{ type: "revoke", at: 1200 }, 0],
    [{ type: "revoke", at: 100 }, 1],
    [{ type: "revoke", at: 8001 }, 1],
    [{ type: "revoke_result", start: 100, at: 1200, delegation: 1 }, 0],
    [{ type: "revoke_result", start: 100, at: 1200, delegation: 0 }, 1],
  ]) {
    const events = createHistory();
    [events.first.reason, events.fault.action] = ["revoked", "cut_from_leader"];
    events.revoke = { ...event, name: NAME };
    assert.equal(
      checkEvents(events)["P5 healthy reverts"].length,
      expectedCount,
      JSON.stringify(event),
    );
  }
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

const addRevoke = (events, at) => (events.revoke = { type: "revoke", at, name: NAME });

/** Makes the first delegation the last of `count` consecutive successors that expired. */
function addExpiredPredecessors(events, count) {
  for (let number = -count; number < 0; number++) {
    events[`expired${number}`] = { ...events.first, number, startHeight: 0, endedHeight: 0 };
  }
}

/** Moves the read `reverted` to `height`, and the successor's start after it. */
function delaySuccessor(events, height) {
  events.reverted.height = height;
  Object.assign(events.second, { startHeight: 20, endedHeight: 21 });
  events.outcome.height = 21;
}

/** The first delegation expires at height 3 with sequence 1. Each case lists the valid locks. */
// prettier-ignore
const RESERVATION_CASES = [
  ["during a reservation", ["1.1"], () => {}],
  ["in the last block of a reservation", ["1.1"], (e) => delaySuccessor(e, 12)],
  ["after a reservation", ["null.null"], (e) => delaySuccessor(e, 13)],
  ["after the successor's start", ["2.1"], (e) => (e.second.startHeight = 3)],
  ["without reassign", ["null.null"], (e) => (e.first.reassign = false)],
  ["after a revert by a revoke", ["null.null"], (e) => (e.first.reason = "revoked")],
  ["after the outcome", ["null.null"], (e) => (e.outcome.height = 3)],
  ["during a revoke", ["null.null", "1.1"], (e) => addRevoke(e, 6000)],
  ["before a revoke", ["1.1"], (e) => addRevoke(e, 7001)],
  ["after a revoke of a predecessor", ["1.1"], (e) => addRevoke(e, 100)],
  ["below the retry limit", ["1.1"], (e) => addExpiredPredecessors(e, 2)],
  ["at the retry limit", ["null.null", "1.1"], (e) => addExpiredPredecessors(e, 3)],
  ["of a reservation with an old checkpoint", [], (e) => (e.first.sequence = 2)],
];

for (const [description, expectedLocks, alterHistory] of RESERVATION_CASES) {
  test(`P3 checks the lock ${description}`, () => {
    const acceptedLocks = ["null.null", "1.0", "1.1", "1.2", "2.1", "1.1,null.null"].filter(
      (locks) => {
        const events = createHistory();
        alterHistory(events);
        events.reverted.locks = locks.split(",");
        const findings = checkEvents(events)["P3 whole checkpoints"];
        return !findings.some((finding) => finding.includes(JSON.stringify(events.reverted)));
      },
    );
    assert.deepEqual(acceptedLocks, expectedLocks);
  });
}

test("P2 accepts the refusal of a direct write during a reservation", () => {
  const events = createHistory();
  events.submit3.at = 7001;
  assert.deepEqual(checkEvents(events)["P2 single writer"], []);
});

test("P6 excuses a standby's fault only if it began before the expiry was seen", () => {
  const countFindings = (start) => {
    const events = createHistory();
    revertProtectedMatch(events);
    events.standbyFault = { ...events.fault, nodes: ["executor-2"], start };
    return checkEvents(events)["P6 standbys"].filter((text) => /attached standby/.test(text))
      .length;
  };
  assert.deepEqual([6999, 7000].map(countFindings), [0, 1]);
});

test("P6 excuses a lost protection only if its block was sealed before the fault", () => {
  const countFindings = (sealTime) => {
    const events = createHistory();
    events.run.unixMs = events.block3.sealedMs - sealTime;
    Object.assign(events.program, { ...EXPIRED, endedHeight: 5 });
    events.fault.nodes = ["executor-2"];
    return checkEvents(events)["P6 standbys"].length;
  };
  assert.deepEqual([999, 1000].map(countFindings), [0, 1]);
});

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
