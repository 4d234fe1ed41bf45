/**
 * Plays matches with programs, private records, shared wallets and seats, regions, quotas and watches
 * under random faults, and checks the history.
 * Options: --seconds N, --matches N, --faults REGEX,
 * --concurrency N, --gap SECONDS, --budget WRITES_PER_S, --standby (only such matches).
 * LOG_DIRECTORY also gets the history.
 */
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { crc32 } from "node:zlib";
import {
  BINARY,
  Transaction,
  getOption,
  getTime,
  hasFlag,
  log,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createFaults } from "../support/history-faults.mjs";
import { drawInteger, pickItem } from "../support/history-workload.mjs";

const [MAX_TRANSACTIONS, MAX_JOINS, ENTRY_FEE, BALANCE] = [700, 20, 2 ** 20, 2 ** 40];
const WALLETS = Array.from({ length: 12 }, (_, index) => `e/wallet/${index}`);
const SEATS = Array.from({ length: 90 }, (_, index) => `e/seat/${index}`);
const TOTAL = (WALLETS.length + SEATS.length) * BALANCE;
const RECOVERY_OPTIONS = [
  {},
  { autoResume: true },
  { reassign: true },
  { replay: true },
  { replay: true, reassign: true },
  { standby: true },
  { standby: true, autoResume: true },
  { standby: true, replay: true },
  { standby: true, reassign: true, remoteStandby: true },
];
const hasChance = (probability) => Math.random() < probability;
const toBuffer = (value) => Buffer.from(value.buffer, value.byteOffset, value.length);
const readInteger = (value, offset = 0) =>
  value ? Number(toBuffer(value).readBigUInt64LE(offset)) : 0;
function encodeInteger(integer) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64LE(BigInt(integer));
  return bytes;
}
const formatJson = (value) =>
  JSON.stringify(value, (key, item) =>
    typeof item === "bigint"
      ? Number(item)
      : typeof item === "number"
        ? Number(item.toFixed(3))
        : item instanceof Uint8Array
          ? undefined
          : item,
  );
const isMoney = (key) => /wallet|seat|pool|treasury|pot/.test(key);

await runCase(async () => {
  const cluster = await Cluster.start({
    executorCount: 4,
    replicaCount: 1,
    snapshotIntervalBytes: 4 << 20,
    regions: "eu,us",
    genesis: hasFlag("budget") && {
      writes_per_s: getOption("budget", 0),
      max_delegations_per_write: 64,
    },
    bridge: true,
  });
  log("time 0 is", new Date(performance.timeOrigin).toISOString());
  const owners = [0, 1, 2].map((index) =>
    cluster.bridge.createClient(index, { timeoutMs: index === 2 ? 6000 : 30000 }),
  );
  const guests = [3, 4].map((index) => cluster.bridge.createClient(index, { key: undefined }));
  const [spectator, auditor] = [
    cluster.bridge.createClient(6, { key: undefined }),
    cluster.bridge.createClient(7),
  ];
  const regionByExecutor = Object.fromEntries(
    (await auditor.listLeases()).map((it) => [it.executor, it.region]),
  );
  const program = await auditor.deployProgram(readFileSync("tests/cases/support/interpreter.wasm"));
  const [matches, violations, counts, faults, copies] = [[], [], {}, [], []];
  const countEvent = (name) => (counts[name] = (counts[name] ?? 0) + 1);
  const addViolation = (promise, match, detail) =>
    violations.push({ promise, name: match?.name, time: getTime(), detail });
  let [isStopping, isFinished] = [false, false];

  function describeRecord(records, key) {
    const [value, hold] = [records.getValue(key), records.getCreditHold(key)];
    const held = Number(records.getHeldCredit(key));
    if (!value && !held) return undefined;
    return [
      value && crc32(value),
      records.getVersion(key),
      held,
      hold?.reason,
      hold?.delegation,
      hold?.untilHeight,
      value && records.getDelegation(key)?.number,
    ].join();
  }

  /** Keeps every version of a watch's copy, and the reads of the same viewer. */
  function startCopy(label, client, filter, afterHeight, checkBlock) {
    const copy = {
      label,
      client,
      versionsByKey: new Map(),
      reads: [],
      height: afterHeight,
      afterHeight,
    };
    copies.push(copy);
    (async () => {
      for await (const block of client.watch(filter, afterHeight)) {
        if (block.height !== copy.height + 1)
          addViolation(
            "LED-15 order",
            undefined,
            `${label}: ${block.height} follows ${copy.height}`,
          );
        for (const key of block.records.keys) {
          if (!copy.versionsByKey.has(key)) copy.versionsByKey.set(key, []);
          copy.versionsByKey.get(key).push([block.height, describeRecord(block.records, key)]);
        }
        copy.height = block.height;
        checkBlock?.(block);
        if (isFinished || copy.isStopped) break;
      }
    })().catch(
      (error) => copy.isStopped || countEvent(`watch ${label.split(" ")[0]} failed ${error.code}`),
    );
    return copy;
  }
  function recordRead(copy, records, source) {
    copy.reads.push({
      height: records.height,
      source,
      rows: records.keys.map((key) => [key, describeRecord(records, key)]),
    });
  }
  const startHeight = await auditor.getHeight();
  const balanceByKey = new Map();
  const outcomeHeightByName = new Map();
  const privateSightings = [];
  const ownerCopy = startCopy(
    "owner",
    auditor,
    { prefix: "e/" },
    startHeight,
    ({ height, records }) => {
      for (const key of records.keys.filter(isMoney))
        balanceByKey.set(
          key,
          readInteger(records.getValue(key)) + Number(records.getHeldCredit(key)),
        );
      const total = [...balanceByKey.values()].reduce((sum, it) => sum + it, 0);
      if (total !== (ownerCopy.total ?? 0) && total !== TOTAL)
        addViolation("PAY-1 total", undefined, `block ${height}: ${total - TOTAL}`);
      ownerCopy.total = total;
    },
  );
  function recordPrivateSightings({ records }, pattern = /hand/) {
    for (const key of records.keys)
      if (pattern.test(key) && records.getValue(key)) privateSightings.push([key, records.height]);
  }
  const anonymousCopy = startCopy("anonymous", spectator, { prefix: "e/" }, startHeight, (block) =>
    recordPrivateSightings(block),
  );
  const faultyCopy = startCopy("faulty", owners[0], { prefix: "e/" }, startHeight);
  (async () => {
    for await (const { name, height } of owners[1].followOutcomes(0)) {
      if (outcomeHeightByName.has(name)) addViolation("LED-16", undefined, name);
      outcomeHeightByName.set(name, height);
    }
  })().catch((error) => addViolation("LED-17", undefined, error.message));
  await auditor.write(
    [...WALLETS, ...SEATS].reduce(
      (it, key) => it.put(key, Buffer.concat([encodeInteger(BALANCE), encodeInteger(0)])),
      new Transaction(),
    ),
  );

  /** Records one view of the state at (`delegation`, `sequence`). `isRestricted` omits the other hand. */
  function recordState(match, source, { delegation, sequence }, table, isRestricted) {
    const getValue = (suffix) =>
      table.findIndex(match.prefix + suffix) === undefined
        ? null
        : table.getValue(match.prefix + suffix);
    const suffixes = ["head", "marks", "hand/1", "tmp/0", "tmp/1", "tmp/2"];
    const head = getValue("head");
    if (isRestricted && (getValue("hand/0") || getValue("tmp/hand")))
      addViolation("PRV-10", match, source);
    if (readInteger(head, 24))
      addViolation("PRG-2 or PRG-6", match, `${source}: ${readInteger(head, 24)}`);
    const tick = readInteger(head, 8);
    if (tick > ((getTime() - match.startTime) * 1000) / match.tickMs + 2)
      addViolation("PRG-5 early tick", match, `${tick}`);
    const getHashes = (list) =>
      list.map((suffix) => getValue(suffix) && crc32(getValue(suffix))).join();
    const view = {
      source,
      delegation,
      sequence,
      lastId: readInteger(head),
      tick,
      visible: getHashes(suffixes),
      hidden: isRestricted ? undefined : getHashes(["hand/0", "tmp/hand"]),
      pool: readInteger(getValue("pool")),
    };
    if (source !== "read" && !isRestricted)
      for (const key of table.keys.filter((key) => key.startsWith("e/seat/"))) {
        const tag = readInteger(table.getValue(key), 8);
        if (Math.floor(tag / 100) !== match.index + 1 || !(view.pool & (1 << (tag % 100))))
          addViolation(
            "KEY-3 seat without fee",
            match,
            `${source} ${delegation}.${sequence} ${key} tag ${tag} pool ${view.pool}`,
          );
      }
    match.views.push(view);
    return view;
  }

  async function recordCall(match, type, call, fields) {
    const event = { type, time: getTime(), isCall: true, ...fields };
    match.events.push(event);
    let value;
    try {
      value = await call();
      event.code = "ok";
    } catch (error) {
      Object.assign(event, { code: error.code ?? String(error), message: error.message });
    }
    event.endTime = getTime();
    return { value, event };
  }

  function trackHandle(match, handle, role) {
    const writer = { id: match.writers.length, role, standby: handle.standby };
    Object.defineProperty(writer, "handle", { value: handle });
    match.writers.push(writer);
    handle.closed.then((reason) =>
      Object.assign(writer, {
        closeTime: getTime(),
        closeCode: reason.code,
        closeMessage: reason.message,
      }),
    );
    let previous = handle.state;
    handle.addListener(({ state, ...event }) => {
      const view =
        state &&
        recordState(
          match,
          `${event.type} of ${role} ${writer.id}`,
          state,
          state,
          role === "player",
        );
      if (event.type === "update") {
        const step = state.sequence - previous.sequence;
        if (step !== 1 && !(step === 0 && event.writer === null))
          addViolation("SDK-13", match, `${role}: ${state.sequence} follows ${previous.sequence}`);
      } else {
        if (
          event.type === "opened" &&
          state.delegation === previous.delegation &&
          state.sequence < previous.sequence
        )
          addViolation(
            "P6 state regressed",
            match,
            `${role}: ${state.sequence} follows ${previous.sequence}`,
          );
        if (event.type === "standby") writer.standby = event.standby;
        if (event.type === "ended") {
          writer.needsResume = event.delegation.end.continuation.type === "resumable";
          event.delegation = {
            number: event.delegation.assignment.number,
            ...event.delegation.end,
          };
        }
        countEvent(`event ${event.type}`);
        match.events.push({
          ...event,
          reason: event.reason?.message,
          time: getTime(),
          writer: writer.id,
          view,
        });
      }
      previous = state ?? previous;
    });
    return writer;
  }

  function encodeOperation(kind, key, argument, value = Buffer.alloc(0)) {
    const header = Buffer.alloc(9);
    header.writeUInt8(kind);
    header.writeUInt16LE(key.length, 1);
    header.writeUInt32LE(argument, 3);
    header.writeUInt16LE(value.length, 7);
    return Buffer.concat([header, Buffer.from(key), value]);
  }

  function submitTransaction(match, writer, { isFinish, releaseKey, fillCount } = {}) {
    const key = (suffix) => match.prefix + suffix;
    const id = match.transactions.length + 1;
    const isCall =
      match.hasProgram && fillCount === undefined && (writer.role === "player" || hasChance(0.5));
    const record = {
      id,
      writer: writer.id,
      sendTime: getTime(),
      isCall,
      isFinish,
      releaseKey,
      mustFail: !isFinish && hasChance(0.02),
    };
    match.transactions.push(record);
    const [hand, value] = [
      key(writer.role === "player" ? "hand/1" : "hand/0"),
      randomBytes(1 + drawInteger(match.valueBytes)),
    ];
    let transaction;
    if (isCall) {
      const parts = [encodeInteger(id), encodeOperation(1, key("marks"), id, Buffer.from([1]))];
      if (isFinish)
        parts.push(
          encodeOperation(7, key("pool"), ENTRY_FEE, Buffer.from(pickItem([...WALLETS, ...SEATS]))),
          encodeOperation(8, "", 0, Buffer.from(`${id}`)),
        );
      else parts.push(encodeOperation(3, hand, 0, value));
      if (!isFinish && hasChance(0.2)) parts.push(encodeOperation(5, key(`tmp/${id}x`), 0, value));
      if (releaseKey) parts.push(encodeOperation(6, releaseKey, 0));
      if (record.mustFail)
        parts.push(encodeOperation(pickItem([10, 11, 12]), "", 0, Buffer.from("no")));
      transaction = Transaction.call(Buffer.concat(parts));
    } else {
      transaction = new Transaction()
        .add(key("marks"), 1, id)
        .patch(key("head"), 0, encodeInteger(id));
      if (isFinish) transaction.credit(key("pool"), pickItem([...WALLETS, ...SEATS]), ENTRY_FEE);
      else
        transaction
          .put(hand, value)
          .put(key(`tmp/${id % 3}`), value)
          .delete(key(`tmp/${(id + 1) % 3}`));
      if (writer.role === "owner" && !isFinish) transaction.put(key("tmp/hand"), value);
      if (releaseKey) transaction.release(releaseKey);
      for (let index = 0; index < Math.abs(fillCount ?? 0); index++)
        if (fillCount > 0) transaction.put(key(`tmp/fill${index}`), new Uint8Array(65300));
        else transaction.delete(key(`tmp/fill${index}`));
      if (record.mustFail) transaction.expectAbsent(key("marks"));
    }
    const committed =
      isFinish && !isCall
        ? writer.handle.finish(transaction, `${id}`)
        : writer.handle
            .apply(transaction)
            .then(({ committed, delegation, sequence, isSequenceExact, reply }) => {
              record.applied = { time: getTime(), delegation, sequence, isSequenceExact };
              if (reply && readInteger(reply) !== id) addViolation("PRG-1 reply", match, `${id}`);
              return committed;
            });
    return committed.then(
      (checkpoint) => Object.assign(record, { endTime: getTime(), code: "committed", checkpoint }),
      (error) =>
        Object.assign(record, { endTime: getTime(), code: error.code, message: error.message }),
    );
  }

  async function joinPlayer(match, writer, submitRelease) {
    const join = {
      index: match.joins.length,
      seat: pickItem(match.seats),
      codes: [],
      time: getTime(),
    };
    match.joins.push(join);
    const [source, tag] = [pickItem(WALLETS), (match.index + 1) * 100 + join.index];
    const fees = [{ source, target: `${match.prefix}pool`, amount: 1 << join.index }];
    const other = pickItem(match.joins.filter((it) => it.isUsable));
    const transaction = new Transaction().patch(join.seat, 8, encodeInteger(tag));
    if (hasChance(0.3)) fees.push({ source, target: `${match.prefix}tmp/pot`, amount: 7 });
    // The executor declines a payment to a record that it has released meanwhile.
    if (other && hasChance(0.4)) {
      transaction.transfer(source, other.seat, 3);
      if (hasChance(0.6)) sleep(drawInteger(500)).then(() => submitRelease(other));
    }
    for (let attempt = 0; attempt < 3; attempt++) {
      const { event } = await recordCall(
        match,
        "add_keys",
        () =>
          writer.handle.addKeys([join.seat], { fees, transaction, requestId: `join${join.index}` }),
        { index: join.index, writer: writer.id },
      );
      join.codes.push(event.code);
      if (event.code === "ok" && !join.okTime)
        Object.assign(join, { isUsable: true, okTime: getTime() });
      if (event.code !== "outcome_unknown" && hasChance(0.7)) break;
      await sleep(drawInteger(1500));
    }
  }

  async function playMatch() {
    const options = {
      ...pickItem(RECOVERY_OPTIONS.filter((it) => it.standby || !hasFlag("standby"))),
      subscribe: hasChance(0.5),
    };
    const index = matches.length;
    const match = {
      index,
      name: `m${index}`,
      prefix: `e/m${index}/`,
      options,
      startTime: getTime(),
      hasProgram: !options.replay && hasChance(0.6),
      hasChurn: hasChance(0.4),
      valueBytes: pickItem([10, 100, 1500]),
      region: pickItem([undefined, "eu", "us"]),
      transactions: [],
      events: [],
      writers: [],
      joins: [],
      views: [],
      seats: Array.from({ length: 5 }, () => pickItem(SEATS)),
    };
    match.tickMs = match.hasProgram ? pickItem([100, 250, 700, 3000]) : undefined;
    matches.push(match);
    const key = (suffix) => match.prefix + suffix;
    match.keys = [
      "head",
      "marks",
      "pool",
      "hand/0",
      "hand/1",
      "tmp/hand",
      "tmp/0",
      "tmp/1",
      "tmp/2",
      "tmp/pot",
    ].map(key);
    const lifetime = 3 + Math.random() * 30;
    const request = {
      ...options,
      region: match.region,
      program: match.hasProgram ? program : undefined,
      tickMs: match.tickMs,
      checkpointIntervalMs: pickItem([400, 1000, 3000]),
      durationMs: match.hasChurn && hasChance(0.3) ? Math.round(lifetime * 1000) : 1_800_000,
      keys: match.keys.slice(0, 5),
      temporary: [key("tmp/")],
      remainders: [{ prefix: key("tmp/pot"), target: "e/treasury" }],
      privatePrefixes: [key("hand/"), key("tmp/hand")],
      transaction: new Transaction()
        .put(key("marks"), new Uint8Array(MAX_TRANSACTIONS + 100))
        .put(key("head"), new Uint8Array(40)),
      fees: [{ source: pickItem(WALLETS), target: key("pool"), amount: ENTRY_FEE }],
    };
    let owner;
    for (let attempt = 0; attempt < 4 && !owner; attempt++) {
      const { value, event } = await recordCall(match, "delegate", () =>
        pickItem(owners).delegate(match.name, request),
      );
      if (value) owner = trackHandle(match, value, "owner");
      else if (event.code === "stale_delegation") break;
      else await sleep(1000);
    }
    if (!owner) return void (match.endTime = getTime());
    const { number: firstNumber, startHeight: firstHeight } = owner.handle.assignment;
    const readable = {
      keys: ["head", "marks", "pool", "hand/1", "tmp/0", "tmp/1", "tmp/2"].map(key),
      prefixes: ["e/seat/"],
    };
    const issueToken = () =>
      owner.handle.issueToken(1, {
        readable,
        filterOnly: true,
        mayCall: true,
        keys: readable.keys,
        operations: ["add", "put", "patch", "delete"],
        maxBytes: 200000,
        validityMs: hasChance(0.15) ? 8000 : undefined,
      });
    let player;
    const openPlayer = async () => {
      const { value } = await recordCall(match, "join", () =>
        pickItem(guests).join(issueToken(), { subscribe: hasChance(0.5) }),
      );
      if (value) player = trackHandle(match, value, "player");
      if (value && match.endTime) value.close();
    };
    recordCall(match, "observe", () =>
      spectator.join(owner.handle.issueObserverToken({ mayReadPrivate: true }), {
        subscribe: true,
      }),
    ).then(({ value }) => value && trackHandle(match, value, "observer"));
    if (!options.replay && hasChance(0.6)) openPlayer();
    if (hasChance(0.3))
      match.copy = startCopy(
        `delegation ${match.name}`,
        auditor,
        { delegation: firstNumber },
        firstHeight - 1,
      );
    const runningActions = new Set();
    const startAction = (name, action) => {
      if (runningActions.has(name)) return;
      runningActions.add(name);
      action().finally(() => runningActions.delete(name));
    };
    let [isOver, isFilled] = [false, false];
    const attachOwner = async () => {
      const { value, event } = await recordCall(match, "attach", () =>
        pickItem(owners).attach(match.name, {
          replay: options.replay,
          subscribe: options.subscribe,
          autoRevoke: options.autoRevoke,
          autoResume: true,
        }),
      );
      if (value) owner = trackHandle(match, value, "owner");
      else if (["stale_delegation", "not_resumable", "resume_conflict"].includes(event.code))
        isOver = true;
      else await sleep(500);
    };
    const submitRelease = (join) => {
      if (!join?.isUsable || match.transactions.length >= MAX_TRANSACTIONS) return;
      join.isUsable = false;
      submitTransaction(match, owner, { releaseKey: join.seat });
    };
    const finishTime = getTime() + lifetime;
    while (
      !isOver &&
      getTime() < finishTime + 300 &&
      match.transactions.length < MAX_TRANSACTIONS + 80
    ) {
      await sleep(80 + drawInteger(120));
      if (owner.closeTime) {
        startAction("attach", attachOwner);
        continue;
      }
      const writer = owner;
      writer.handle.acknowledgeRollback();
      if (
        writer.needsResume &&
        !runningActions.has("revoke") &&
        (writer.hasRevoked || (!options.autoResume && !options.replay))
      )
        startAction("resume", async () => {
          writer.needsResume = false;
          const { event } = await recordCall(match, "resume", () => writer.handle.resume());
          if (event.code !== "ok") writer.needsResume = await sleep(500).then(() => true);
        });
      if (
        getTime() > finishTime ||
        isStopping ||
        match.mustFinish ||
        match.transactions.length >= MAX_TRANSACTIONS
      ) {
        if (match.joins.length < MAX_JOINS && hasChance(0.1) && !runningActions.has("finish"))
          joinPlayer(match, writer, submitRelease);
        startAction("finish", async () => {
          if ((await submitTransaction(match, writer, { isFinish: true })).code === "committed")
            isOver = true;
          else await sleep(1500);
        });
        continue;
      }
      if (index % 10 === 0 && hasChance(0.02)) {
        isFilled = !isFilled;
        submitTransaction(match, writer, { fillCount: isFilled ? 7 : -7 });
      } else submitTransaction(match, writer);
      if (hasChance(0.04)) submitRelease(pickItem(match.joins.filter((it) => it.isUsable)));
      if (player && !player.closeTime && hasChance(0.6)) {
        player.handle.acknowledgeRollback();
        submitTransaction(match, player);
      }
      if (match.joins.length < MAX_JOINS && (match.mustJoin || hasChance(0.06)))
        joinPlayer(match, writer, submitRelease);
      match.mustJoin = false;
      if (!match.hasChurn) continue;
      if (hasChance(0.01)) startAction("attach", attachOwner);
      if (hasChance(0.02) && player) startAction("player", openPlayer);
      if (hasChance(0.004)) writer.handle.close();
      if (hasChance(0.006))
        startAction("revoke", () =>
          recordCall(match, "revoke", () => ((writer.hasRevoked = true), writer.handle.revoke())),
        );
      if (hasChance(0.001))
        startAction("revoke", () =>
          recordCall(match, "abandon", () => ((writer.hasRevoked = true), writer.handle.abandon())),
        );
    }
    Object.assign(match, { endTime: getTime(), isOver });
    sleep(3000).then(() => match.copy && (match.copy.isStopped = true));
  }

  async function readRepeatedly(copy) {
    for (; !isFinished; await sleep(40)) {
      const match = pickItem(matches.filter((it) => it.keys && !(it.endTime < getTime() - 2)));
      if (!match) continue;
      const startTime = getTime();
      const records = await copy.client
        .read([...match.keys, ...new Set(match.seats), pickItem(WALLETS)])
        .catch(() => undefined);
      if (!records) continue;
      countEvent("reads");
      recordRead(copy, records, "read");
      if (copy === anonymousCopy) {
        recordPrivateSightings({ records });
        continue;
      }
      const lock = records.getDelegation(match.keys[0]);
      if (lock)
        Object.assign(
          recordState(match, "read", { delegation: lock.number, sequence: lock.sequence }, records),
          { startTime, height: records.height },
        );
      const held = records.keys.filter(
        (key) =>
          key.startsWith(match.prefix) ||
          (lock && records.getDelegation(key)?.number === lock.number),
      );
      if (lock)
        match.copy?.reads.push({
          height: records.height,
          source: "read",
          rows: held.map((key) => [key, describeRecord(records, key)]),
        });
    }
  }
  [ownerCopy, anonymousCopy, faultyCopy].forEach(readRepeatedly);
  (async () => {
    for (; !isStopping; await sleep(150))
      pickItem(owners)
        .write(
          new Transaction().credit(
            pickItem(WALLETS),
            pickItem([...SEATS, ...SEATS, `e/m${matches.length - 1 - drawInteger(20)}/tmp/pot`]),
            5,
          ),
        )
        .catch(() => {});
  })();
  const infoSamples = [];
  (async () => {
    for (; !isFinished; await sleep(1000))
      for (const info of await auditor.listDelegations().catch(() => [])) {
        const match = matches[Number(info.name.slice(1))];
        if (info.end) continue;
        if (info.standby === info.executor) countEvent("standby has the executor's name");
        if (
          info.standby &&
          !match.options.remoteStandby &&
          regionByExecutor[info.standby] !== regionByExecutor[info.executor]
        )
          countEvent("standby in another region");
        infoSamples.push(info.assignment.number);
      }
  })();

  const runCommand = (...parameters) =>
    new Promise((resolve) =>
      execFile(
        BINARY,
        [...parameters, "--profile", `${cluster.directory}/admin.toml`],
        (error, output, errors) => resolve(error ? errors : "ok"),
      ),
    );
  const cordons = [];
  const actions = Object.entries({
    ...createFaults(cluster),
    async operator_quota(fault) {
      fault.option = pickItem(["--default", "--chain"]);
      fault.result = await runCommand("quota", fault.option, "100KiB");
      await sleep(pickItem([5000, 15000]));
      while ((await runCommand("quota", fault.option, "8GiB")) !== "ok");
    },
    async operator_cordon(fault) {
      const node = pickItem(
        cluster.executors.filter(
          (it) => !cordons.some((cordon) => cordon.name === it.name && !cordon.isOver),
        ),
      );
      const cordon = { name: node.name };
      cordons.push(cordon);
      fault.executor = node.name;
      if ((fault.result = await runCommand("cordon", node.name)) === "ok")
        cordon.startHeight = await auditor.getHeight().catch(() => undefined);
      await sleep(8000);
      cordon.endHeight = await auditor.getHeight().catch(() => undefined);
      while ((await runCommand("uncordon", node.name)) !== "ok");
      cordon.isOver = true;
    },
  }).filter(([kind]) => new RegExp(getOption("faults", ".")).test(kind));
  const workloadDone = Promise.all(
    Array.from({ length: getOption("matches", 30) }, async () => {
      await sleep(drawInteger(3000));
      while (!isStopping) await playMatch();
    }),
  );
  await sleep(6000);
  const deadline = getTime() + getOption("seconds", 120);
  await Promise.all(
    Array.from({ length: getOption("concurrency", 1) }, async () => {
      while (getTime() < deadline) {
        const [kind, action] = pickItem(actions) ?? ["none", () => {}];
        for (const match of matches.filter((it) => !it.endTime))
          Object.assign(match, {
            mustJoin: hasChance(0.4),
            mustFinish: match.mustFinish || hasChance(0.05),
          });
        await sleep(drawInteger(700));
        const fault = { kind, startTime: getTime(), nodes: [] };
        faults.push(fault);
        await Promise.resolve()
          .then(() => action(fault))
          .catch(
            (error) =>
              error instanceof RangeError ||
              addViolation("fault did not heal", undefined, `${kind}: ${error.message}`),
          );
        fault.endTime = getTime();
        for (const node of [...cluster.nodes, ...cluster.bridge.clientHosts])
          if (fault.nodes.includes(node.name)) node.isFaulty = false;
        await sleep(getOption("gap", 3) * 1000);
      }
    }),
  );
  isStopping = true;
  await Promise.race([workloadDone, sleep(40000)]);
  const hasOpenWork = () =>
    matches.some(
      (match) =>
        match.writers.some((it) => !it.closeTime) ||
        match.events.some((it) => it.isCall && !it.code),
    );
  for (let second = 0; second < 35 && (second < 2 || hasOpenWork()); second++) await sleep(1000);

  async function checkMatch(match) {
    const report = (promise, detail) => addViolation(promise, match, detail);
    const lineage = (match.lineage = []);
    for (
      let number = (await auditor.getDelegation(match.name).catch(() => undefined))?.assignment
        .origin;
      number;
    ) {
      const info = await auditor.getDelegation(number);
      lineage.push({
        ...info.assignment,
        executor: info.executor,
        sequence: info.committedSequence,
        end: info.end,
      });
      number = info.end?.continuation.type === "successor" && info.end.continuation.value.number;
      if (info.end)
        countEvent(
          `end ${info.end.reason}${info.end.isReverted ? " reverted" : ""}${match.options.standby ? " standby" : ""}`,
        );
      if (
        !match.options.standby &&
        cordons.some(
          (it) =>
            it.name === info.executor &&
            it.startHeight < info.assignment.startHeight &&
            info.assignment.startHeight < it.endHeight,
        )
      )
        report("OPS-11", `${info.assignment.number}`);
    }
    if (!lineage.length) return;
    if (
      !match.events.some(
        (it) =>
          it.type === "delegate" && ["ok", "outcome_unknown", "stale_delegation"].includes(it.code),
      )
    )
      report("SDK-3 delegate", "");
    const final = await auditor.read(match.keys);
    const [marks, outcome] = [
      final.getValue(match.keys[1]),
      lineage.at(-1).end?.continuation.value?.type,
    ];
    countEvent(`outcome ${outcome}`);
    if (!outcome && match.writers.length) report("no outcome", formatJson(lineage.at(-1)));
    if (Boolean(outcome) !== outcomeHeightByName.has(match.name)) report("LED-16", outcome);
    if (outcome && match.keys.some((key) => /tmp.(?!pot)/.test(key) && final.getValue(key)))
      report(
        "KEY-12",
        match.keys.filter((key) => /tmp.(?!pot)/.test(key) && final.getValue(key)).join(),
      );
    // A successor's first state is its predecessor's last checkpoint.
    const getPosition = ({ delegation, sequence }) => {
      let index = lineage.findIndex((it) => it.number === delegation);
      while (index > 0 && lineage[index - 1].sequence === sequence) index--;
      return `${lineage[index]?.number}.${sequence}`;
    };
    const viewByPosition = new Map();
    for (const view of match.views) {
      const first = viewByPosition.get(getPosition(view)) ?? view;
      if (first.hidden === undefined || first === view) viewByPosition.set(getPosition(view), view);
      if (
        first.visible !== view.visible ||
        (first.hidden && view.hidden && first.hidden !== view.hidden)
      )
        report("P3 two states", `${formatJson(first)} ${formatJson(view)}`);
    }
    counts.views = (counts.views ?? 0) + match.views.length;
    for (const record of match.transactions) {
      const { id, code, applied, checkpoint } = record;
      countEvent(`transaction ${applied ? "applied, " : ""}${code}`);
      if (marks[id] > 1 || (code === "committed") !== (marks[id] === 1))
        report("P1 outcome", `${formatJson(record)} mark ${marks[id]}`);
      if (
        !code ||
        code === "outcome_unknown" ||
        (applied && !["committed", "rolled_back"].includes(code))
      )
        report("P1 third outcome", formatJson(record));
      if (record.mustFail && applied) report("LED-7", formatJson(record));
      if (record.isFinish && code === "quota_exceeded") report("QUO-3", formatJson(record));
      if (
        !record.mustFail &&
        !record.releaseKey &&
        ["operation_failed", "invalid", "program_trapped", "malformed"].includes(code) &&
        !/application closed/.test(record.message)
      )
        report("wrong refusal", formatJson(record));
      if (
        checkpoint &&
        match.views.some(
          (it) =>
            it.startTime > record.endTime &&
            (it.delegation < checkpoint.delegation || it.sequence < checkpoint.sequence),
        )
      )
        report("P3 stale read", `${id}`);
      if (!applied) continue;
      const info = lineage.find((it) => it.number === applied.delegation);
      if (code === "rolled_back" && !info?.end?.isReverted && !match.options.replay)
        report("P1 rollback without revert", formatJson(record));
      countEvent(`sequence exact ${applied.isSequenceExact}`);
      const [view, before] = [0, 1].map((step) =>
        viewByPosition.get(
          getPosition({ delegation: applied.delegation, sequence: applied.sequence - step }),
        ),
      );
      if (applied.isSequenceExact && ((view && view.lastId !== id) || before?.lastId === id))
        report("isSequenceExact", `${formatJson(record)} ${formatJson(view)}`);
    }
    const callCount = match.transactions.filter((it) => it.isCall && marks[it.id]).length;
    if (callCount !== readInteger(final.getValue(match.keys[0]), 32))
      report("PRG-1", `${callCount}`);
    const pool =
      readInteger(final.getValue(match.keys[2])) + Number(final.getHeldCredit(match.keys[2]));
    if (outcome && outcome !== "finished" && pool) report("PAY-10", `${outcome}, pool ${pool}`);
    for (const { index, codes } of outcome === "finished" ? match.joins : []) {
      const isCharged = Boolean(pool & (1 << index));
      if (!isCharged && codes.some((code) => ["ok", "already_added"].includes(code)))
        report("KEY-5 join not charged", `${index}: ${codes}`);
      if (
        isCharged &&
        !codes.some((code) => ["ok", "outcome_unknown", "already_added"].includes(code))
      )
        report("SDK-3 refused join charged", `${index}: ${codes}`);
    }
    for (const event of match.events) {
      if (event.isCall) countEvent(`call ${event.type} ${event.code}`);
      if (event.isCall && !event.code) report("call never returns", formatJson(event));
      if (event.code === "quota_exceeded" && !["delegate", "add_keys"].includes(event.type))
        report("QUO-3", formatJson(event));
      if (event.type !== "rolled_back") continue;
      const { delegation, sequence } = event.view;
      if (
        !match.options.replay &&
        lineage.find((it) => it.number === delegation)?.sequence !== sequence
      )
        report("P1 kept state", formatJson(event));
      const next = match.views.find(
        (it) => it.source.startsWith("opened") && it.delegation > delegation,
      );
      if (next && event.view.pool & ~next.pool & (ENTRY_FEE - 1))
        report(
          "P1 kept state has a declined join",
          `${formatJson(event.view)} ${formatJson(next)}`,
        );
    }
    for (const writer of outcome ? match.writers : []) {
      if (!writer.closeTime) report("handle never closes", formatJson(writer));
      countEvent(`close ${writer.role} ${writer.closeCode}`);
    }
  }
  const queue = [...matches];
  await Promise.all(
    Array.from({ length: 16 }, async () => {
      while (queue.length) await checkMatch(queue.pop());
    }),
  );
  for (const copy of [ownerCopy, anonymousCopy])
    for await (const page of copy.client.listRecords("e/")) recordRead(copy, page, "listing");
  await sleep(1000);
  isFinished = true;
  for (const copy of copies)
    for (const { height, source, rows } of copy.reads.filter(
      (it) => it.height > copy.afterHeight && it.height <= copy.height,
    ))
      for (const [key, actual] of rows) {
        const version = copy.versionsByKey.get(key)?.findLast((it) => it[0] <= height);
        countEvent("compared records");
        if (version?.[1] !== actual)
          addViolation(
            `LED-15 copy ${copy.label.split(" ")[0]}`,
            { name: key },
            `${copy.label}: ${source} at ${height} has ${actual}, the copy ${version}`,
          );
      }
  for (const [key, height] of privateSightings)
    if (!(outcomeHeightByName.get(key.split("/")[1]) <= height))
      addViolation("PRV-1", { name: key }, `at ${height}`);

  faults.forEach((fault) => console.log(formatJson(fault).replaceAll('"', "")));
  console.log(
    "COUNTS",
    formatJson(Object.fromEntries(Object.entries(counts).sort())).replaceAll('"', ""),
  );
  const violationsByPromise = {};
  for (const violation of violations)
    (violationsByPromise[violation.promise] ??= []).push(violation);
  for (const [promise, list] of Object.entries(violationsByPromise)) {
    const byName = new Map(list.toReversed().map((it) => [it.name, it]));
    console.log(`VIOLATION ${promise}: ${list.length} in ${byName.size}`);
    for (const { name, detail } of [...byName.values()].slice(0, 4))
      console.log(`    ${name}: ${detail}`);
  }
  if (process.env.LOG_DIRECTORY)
    writeFileSync(
      `${cluster.directory}/logs/history.jsonl`,
      matches.map((it) => formatJson({ ...it, copy: undefined })).join("\n"),
    );
  return {
    hasPassed: violations.length === 0,
    message: `${violations.length} violations under ${faults.length} faults`,
  };
});
