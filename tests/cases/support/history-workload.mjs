/**
 * Plays matches and records what the clients send and receive. Transaction `id` of a match adds 1 to
 * byte `id` of its record `marks`, so every state shows which transactions it contains, and how often.
 */
import { randomBytes } from "node:crypto";
import { crc32 } from "node:zlib";
import { Transaction, getTime, sleep } from "./case.mjs";
import { fetchJson } from "./http.mjs";

export const MAX_TRANSACTIONS = 700;
export const WALLET_BALANCE = 1_000_000;
export const ENTRY_FEE = 4096;
export const MAX_JOINS = 8;
export const drawInteger = (limit) => Math.floor(Math.random() * limit);
export const pickItem = (items) => items[drawInteger(items.length)];
const hashId = (id) => (id * 2654435761 + 12345) % 4294967291;
const readInteger = (value) =>
  value ? Number(Buffer.from(value.buffer, value.byteOffset, value.length).readBigUInt64LE(0)) : 0;
const describeError = (error) => ({
  code: error.code ?? String(error),
  errorName: error.name,
  message: error.message,
});
const MATCH_SUFFIXES = ["marks", "count", "sum", "padding", "pool", "probe"];
const UNIT_SUFFIXES = [0, 1, 2, 3].map((index) => `unit/${index}`);
const JOIN_SUFFIXES = Array.from({ length: MAX_JOINS }, (_, index) => `player${index}`);
const ALL_SUFFIXES = [
  ...MATCH_SUFFIXES,
  ...UNIT_SUFFIXES,
  ...JOIN_SUFFIXES,
  "wallet",
  "winner",
  "secret/last",
];
const RECOVERY_OPTIONS = [
  {},
  { autoResume: true },
  { reassign: true },
  { replay: true },
  { replay: true, reassign: true },
  { standby: true },
  { standby: true, autoResume: true },
  { standby: true, replay: true },
  { standby: true, reassign: true },
];

/** Returns the marks of a state, and the first way in which its records contradict each other. */
export function summarizeState(match, getValue, sequence) {
  const get = (suffix) => getValue(`${match.name}/${suffix}`);
  const marks = Uint8Array.from(get("marks") ?? []);
  let [count, sum, problem] = [0, 0, undefined];
  for (let id = 0; id < marks.length; id++) {
    if (marks[id] > 1) problem = `transaction ${id} applied ${marks[id]} times`;
    if (marks[id]) [count, sum] = [count + 1, sum + hashId(id)];
  }
  if (count !== readInteger(get("count")) || sum !== readInteger(get("sum")))
    problem ??= `${count} marks, count ${readInteger(get("count"))}`;
  if (sequence != null && sequence !== count) problem ??= `${count} marks at sequence ${sequence}`;
  const padding = get("padding");
  if (count > 0) {
    const lastId = padding ? padding[0] + 256 * padding[1] : -1;
    if (!marks[lastId] || crc32(padding) !== match.transactions[lastId].paddingHash)
      problem ??= `padding of transaction ${lastId} is wrong`;
    else if (
      Buffer.from(get(`unit/${lastId % 4}`) ?? []).toString() !== `${lastId}` ||
      get(`unit/${(lastId + 2) % 4}`)
    )
      problem ??= `units after transaction ${lastId} are wrong`;
  }
  return { marks, count, problem };
}

export class Workload {
  matches = [];
  violations = [];
  outcomes = [];
  directWrites = [];
  counterReads = [];
  endTimeByNumber = new Map();
  isStopping = false;
  counts = { updates: 0, watchBlocks: 0, watchGaps: 0 };

  constructor(cluster, settings) {
    Object.assign(this, { cluster, settings });
    this.owners = [0, 1, 2].map((index) =>
      cluster.bridge.createClient(index, { timeoutMs: index === 2 ? 6000 : 30000 }),
    );
    this.players = [3, 4].map((index) => cluster.bridge.createClient(index, { key: undefined }));
    this.observer = cluster.bridge.createClient(7);
  }

  addViolation(promise, match, detail) {
    this.violations.push({ promise, match: match?.name, time: getTime(), detail });
  }

  #recordEvent(match, fields) {
    const event = { time: getTime(), ...fields };
    match.events.push(event);
    return event;
  }

  async #recordCall(match, type, call, fields) {
    const event = this.#recordEvent(match, { type, isCall: true, ...fields });
    try {
      const value = await call();
      Object.assign(event, { endTime: getTime(), code: "ok" });
      return { value, event };
    } catch (error) {
      Object.assign(event, { endTime: getTime(), ...describeError(error) });
      return { error, event };
    }
  }

  #summarize(match, state) {
    const getValue = (key) => (state.findIndex(key) === undefined ? null : state.getValue(key));
    const joinMask = JOIN_SUFFIXES.reduce(
      (mask, suffix, index) =>
        mask | (state.findIndex(`${match.name}/${suffix}`) === undefined ? 0 : 1 << index),
      0,
    );
    return {
      ...summarizeState(match, getValue, state.sequence),
      delegation: state.delegation,
      joinMask,
      pool: readInteger(getValue(`${match.name}/pool`)),
    };
  }

  #trackHandle(match, handle, role, host) {
    const writer = {
      id: match.writers.length,
      role,
      host,
      openTime: getTime(),
      standby: handle.standby,
    };
    Object.defineProperty(writer, "handle", { value: handle });
    match.writers.push(writer);
    let sequence;
    handle.closed.then((reason) =>
      Object.assign(writer, { closeTime: getTime(), closeReason: describeError(reason) }),
    );
    handle.addListener(({ state, ...event }) => {
      const summary = state && this.#summarize(match, state);
      if (summary?.problem)
        this.addViolation(
          "P1 subscriber state",
          match,
          `${event.type} of writer ${writer.id}: ${summary.problem}`,
        );
      if (event.type === "update") {
        this.counts.updates++;
        if (sequence !== undefined && state.sequence !== sequence + (event.writer === null ? 0 : 1))
          this.addViolation(
            "update order",
            match,
            `writer ${writer.id}: update ${state.sequence} follows ${sequence}`,
          );
      } else {
        if (event.type === "ended")
          event.delegation = {
            number: event.delegation.assignment.number,
            ...event.delegation.end,
          };
        if (event.type === "closed") event.reason = describeError(event.reason);
        if (event.type === "standby") writer.standby = event.standby;
        if (event.type === "ended") this.#recordEnd(event.delegation.number);
        if (event.type === "ended")
          writer.needsResume = event.delegation.continuation.type === "resumable";
        this.#recordEvent(match, { ...event, writer: writer.id, summary });
      }
      if (state) sequence = state.sequence;
    });
    return writer;
  }

  #recordEnd(number) {
    if (!this.endTimeByNumber.has(number)) this.endTimeByNumber.set(number, getTime());
  }

  #submitTransaction(match, writer, { isFinish, releaseIndex, touchIndex, mustFail } = {}) {
    const key = (suffix) => `${match.name}/${suffix}`;
    const id = match.transactions.length;
    const padding = randomBytes(2 + drawInteger(2 * match.paddingBytes));
    padding.writeUInt16LE(id);
    const record = {
      id,
      writer: writer.id,
      sendTime: getTime(),
      paddingHash: crc32(padding),
      isFinish,
      releaseIndex,
      touchIndex,
      mustFail,
    };
    match.transactions.push(record);
    const transaction = new Transaction()
      .add(key("marks"), 1, id)
      .add(key("count"), 1)
      .add(key("sum"), hashId(id))
      .put(key("secret/last"), `${id}`)
      .put(key("padding"), padding)
      .put(key(`unit/${id % 4}`), `${id}`)
      .delete(key(`unit/${(id + 2) % 4}`));
    if (touchIndex !== undefined) transaction.add(key(`player${touchIndex}`), 1);
    if (releaseIndex !== undefined) transaction.release(key(`player${releaseIndex}`));
    if (mustFail) transaction.expectAbsent(key("marks"));
    if (isFinish) transaction.credit(key("pool"), key("winner"), ENTRY_FEE);
    const committed = isFinish
      ? writer.handle.finish(transaction, `${id}`)
      : writer.handle
          .apply(transaction)
          .then(({ committed, delegation, sequence, isSequenceExact }) => {
            record.applied = { time: getTime(), delegation, sequence, isSequenceExact };
            return committed;
          });
    return committed.then(
      (checkpoint) => Object.assign(record, { endTime: getTime(), code: "committed", checkpoint }),
      (error) =>
        Object.assign(record, {
          endTime: getTime(),
          ...describeError(error),
          kept: error.state && [error.state.delegation, error.state.sequence],
        }),
    );
  }

  async #joinPlayer(match, writer) {
    const index = match.joins.length;
    const key = (suffix) => `${match.name}/${suffix}`;
    const join = { index, codes: [] };
    match.joins.push(join);
    const options = {
      fees: [{ source: key("wallet"), target: key("pool"), amount: 1 << index }],
      requestId: `join${index}`,
    };
    for (let attempt = 0; attempt < 2; attempt++) {
      const { event } = await this.#recordCall(
        match,
        "add_keys",
        () => writer.handle.addKeys([key(`player${index}`)], options),
        { index, writer: writer.id },
      );
      join.codes.push(event.code);
      join.isUsable ||= event.code === "ok";
      if (event.code === "ok" && Math.random() < 0.8) break;
    }
  }

  async #playMatch() {
    const { settings } = this;
    const options = {
      ...pickItem(RECOVERY_OPTIONS.filter(settings.acceptsOptions)),
      subscribe: Math.random() < 0.4,
      autoRevoke: Math.random() < 0.8,
    };
    const match = {
      name: `m/${this.matches.length}`,
      options,
      startTime: getTime(),
      paddingBytes: pickItem(settings.paddingSizes),
      transactions: [],
      events: [],
      writers: [],
      joins: [],
      reads: [],
    };
    this.matches.push(match);
    const key = (suffix) => `${match.name}/${suffix}`;
    const lifetime = 3 + Math.random() * 30;
    const hasChurn = (match.hasChurn = Math.random() < settings.churnShare);
    const hasProbes = hasChurn && Math.random() < 0.25;
    let host = drawInteger(3);
    match.terms = {
      checkpointIntervalMs: pickItem([400, 1000, 1000, 3000]),
      durationMs: hasChurn && Math.random() < 0.2 ? Math.round(lifetime * 1000) : 1_800_000,
    };
    const request = {
      ...options,
      ...match.terms,
      keys: MATCH_SUFFIXES.map(key),
      prefixes: [key("unit/")],
      temporary: [key("secret/")],
      privatePrefixes: [key("secret/")],
      public: { keys: [...MATCH_SUFFIXES, ...JOIN_SUFFIXES].map(key), prefixes: [key("unit/")] },
      transaction: new Transaction()
        .put(key("marks"), new Uint8Array(MAX_TRANSACTIONS + 48))
        .add(key("wallet"), WALLET_BALANCE),
      fees: [{ source: key("wallet"), target: key("pool"), amount: ENTRY_FEE }],
    };
    let owner;
    for (let attempt = 0; attempt < 4 && !owner; attempt++) {
      const { value, error } = await this.#recordCall(
        match,
        "delegate",
        () => this.owners[host].delegate(match.name, request),
        { host },
      );
      if (value) owner = this.#trackHandle(match, value, "owner", host);
      else if (error.code === "stale_delegation") break;
      else await sleep(500);
    }
    if (!owner) return void (match.endTime = getTime());
    const players = [];
    const openPlayer = async (slot) => {
      const playerHost = drawInteger(2);
      const rules = ["put", "delete"].map((allow) => ({ allow, prefixes: [key("")] }));
      const { value } = await this.#recordCall(
        match,
        "join",
        () => {
          const token = slot
            ? owner.handle.issueToken(slot, {
                rules,
                keys: MATCH_SUFFIXES.map(key),
                operations: ["add"],
                mayReadPrivate: true,
                maxBytes: 200000,
                bytesPerSecond: 4000000,
              })
            : owner.handle.issueObserverToken({ mayReadPrivate: true });
          return this.players[playerHost].join(token, { subscribe: !slot || Math.random() < 0.5 });
        },
        { slot },
      );
      if (value)
        players[slot] = this.#trackHandle(
          match,
          value,
          slot ? "player" : "observer",
          3 + playerHost,
        );
      if (value && match.endTime) value.close();
    };
    if (!options.replay && Math.random() < 0.5) openPlayer(1);
    if (Math.random() < 0.3) openPlayer(0);
    const runningActions = new Set();
    const startAction = (name, action) => {
      if (runningActions.has(name)) return;
      runningActions.add(name);
      action().finally(() => runningActions.delete(name));
    };
    let isOver = false;
    const attachOwner = async () => {
      const nextHost = drawInteger(3);
      const { value, error } = await this.#recordCall(
        match,
        "attach",
        () =>
          this.owners[nextHost].attach(match.name, {
            replay: options.replay,
            subscribe: options.subscribe,
            autoRevoke: options.autoRevoke,
            autoResume: true,
          }),
        { host: nextHost },
      );
      if (value) owner = this.#trackHandle(match, value, "owner", (host = nextHost));
      else if (["stale_delegation", "not_resumable", "resume_conflict"].includes(error.code))
        isOver = true;
      else await sleep(500);
    };
    const finishTime = getTime() + lifetime;
    while (
      !isOver &&
      getTime() < finishTime + 300 &&
      match.transactions.length < MAX_TRANSACTIONS + 36
    ) {
      await sleep(60 + drawInteger(80));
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
      ) {
        startAction("resume", async () => {
          writer.needsResume = false;
          const { error } = await this.#recordCall(match, "resume", () => writer.handle.resume(), {
            writer: writer.id,
          });
          if (error) writer.needsResume = await sleep(500).then(() => true);
        });
      }
      if (
        getTime() > finishTime ||
        this.isStopping ||
        match.mustFinish ||
        match.transactions.length >= MAX_TRANSACTIONS
      ) {
        startAction("finish", async () => {
          if (
            (await this.#submitTransaction(match, writer, { isFinish: true })).code === "committed"
          )
            isOver = true;
          else await sleep(1500);
        });
        continue;
      }
      const join = pickItem(match.joins.filter((join) => join.isUsable));
      const isRelease = join && Math.random() < 0.03;
      if (isRelease) join.isUsable = false;
      this.#submitTransaction(match, writer, {
        touchIndex: join?.index,
        releaseIndex: isRelease ? join.index : undefined,
        mustFail: Math.random() < 0.02 || undefined,
      });
      if (players[1] && !players[1].closeTime && Math.random() < 0.6) {
        players[1].handle.acknowledgeRollback();
        this.#submitTransaction(match, players[1], { mustFail: Math.random() < 0.02 || undefined });
      }
      if (match.joins.length < MAX_JOINS && (match.mustJoin || Math.random() < 0.02))
        this.#joinPlayer(match, writer);
      match.mustJoin = false;
      if (Math.random() < 0.01) {
        startAction("read", async () => {
          const { value, event } = await this.#recordCall(
            match,
            "read",
            () => writer.handle.read(),
            { writer: writer.id },
          );
          if (value) event.summary = this.#summarize(match, value);
        });
      }
      if (!hasChurn) continue;
      if (Math.random() < 0.008) startAction("attach", attachOwner);
      if (Math.random() < 0.008 && players[1]) startAction("player", () => openPlayer(1));
      if (Math.random() < 0.003)
        this.#recordCall(match, "close", async () => writer.handle.close(), { writer: writer.id });
      if (Math.random() < 0.003)
        startAction("revoke", () =>
          this.#recordCall(
            match,
            "revoke",
            () => ((writer.hasRevoked = true), writer.handle.revoke()),
            { writer: writer.id, number: writer.handle.number },
          ),
        );
      if (Math.random() < 0.001)
        startAction("revoke", () =>
          this.#recordCall(
            match,
            "abandon",
            () => ((writer.hasRevoked = true), writer.handle.abandon()),
            { writer: writer.id, number: writer.handle.number },
          ),
        );
      if (hasProbes && Math.random() < 0.3) {
        startAction("probe", async () => {
          const { value, event } = await this.#recordCall(match, "probe", () =>
            this.observer.write(new Transaction().add(key("probe"), 1)),
          );
          event.version = value;
        });
      }
    }
    Object.assign(match, { endTime: getTime(), isOver });
  }

  /** Reads all records of `match` from `node` over HTTP, or through the SDK if `node` is undefined. */
  async readMatch(match, node) {
    const keys = ALL_SUFFIXES.map((suffix) => `${match.name}/${suffix}`);
    const startTime = getTime();
    let height, rows;
    if (node) {
      const body = await fetchJson(
        `${node.http}/v1/records?${keys.map((key) => `key=${key}`).join("&")}`,
        20000,
      );
      if (!body) return undefined;
      height = body.height;
      rows = body.records.map((row) => ({
        ...row,
        value: row.value == null ? null : Buffer.from(row.value, "base64"),
        held: Number(row.held_credit ?? 0),
      }));
    } else {
      const records = await pickItem(this.owners)
        .read(keys)
        .catch(() => undefined);
      if (!records) return undefined;
      height = records.height;
      rows = keys.map((key) => ({
        value: records.getValue(key),
        held: Number(records.getHeldCredit(key)),
        delegation: records.getDelegation(key)?.number,
        sequence: records.getDelegation(key)?.sequence,
      }));
    }
    return this.#recordRead(match, rows, {
      startTime,
      endTime: getTime(),
      node: node?.name,
      height,
    });
  }

  #recordRead(match, rows, fields) {
    const getRow = (suffix) => rows[ALL_SUFFIXES.indexOf(suffix)];
    const getBalance = (suffix) => readInteger(getRow(suffix).value) + getRow(suffix).held;
    const read = {
      ...fields,
      ...summarizeState(
        match,
        (key) => getRow(key.slice(match.name.length + 1)).value,
        rows[0].sequence,
      ),
      delegation: rows[0].delegation ?? null,
      wallet: getBalance("wallet"),
      pool: getBalance("pool"),
      winner: getBalance("winner"),
      probe: getBalance("probe"),
      hasSecret: getRow("secret/last").value !== null,
      players: JOIN_SUFFIXES.map(getBalance),
      locks: [...MATCH_SUFFIXES, ...JOIN_SUFFIXES].map((suffix) => getRow(suffix).delegation ?? 0),
    };
    match.reads.push(read);
    return read;
  }

  async #runWatch(client, label) {
    while (!this.isFinished) {
      const rowByKey = new Map();
      let [height, firstIndex] = [undefined, Infinity];
      try {
        for await (const block of client.watch({ prefix: "m/" })) {
          if (height === undefined) firstIndex = this.matches.length;
          else if (block.height !== height + 1)
            this.addViolation("watch", undefined, `block ${block.height} follows ${height}`);
          height = block.height;
          this.counts.watchBlocks++;
          const { records } = block;
          for (const key of records.keys)
            rowByKey.set(key, {
              value: records.getValue(key)?.slice() ?? null,
              held: Number(records.getHeldCredit(key)),
              delegation: records.getDelegation(key)?.number,
            });
          for (const index of new Set(records.keys.map((key) => Number(key.split("/")[1])))) {
            const rows = ALL_SUFFIXES.map(
              (suffix) => rowByKey.get(`m/${index}/${suffix}`) ?? { value: null, held: 0 },
            );
            if (index >= firstIndex)
              this.#recordRead(this.matches[index], rows, {
                startTime: 0,
                endTime: getTime(),
                node: label,
                height,
              });
          }
        }
      } catch (error) {
        if (error.code === "gap") this.counts.watchGaps++;
        else
          this.addViolation("watch", undefined, `${label} failed: ${error.code} ${error.message}`);
        await sleep(500);
      }
    }
  }

  async #runDirectWrites(client) {
    while (!this.isStopping) {
      const write = { id: this.directWrites.length, sendTime: getTime() };
      this.directWrites.push(write);
      try {
        write.version = await client.write(
          new Transaction().add(`direct/${write.id}`, 1).add("counter", 1),
        );
        write.code = "ok";
      } catch (error) {
        write.code = error.code;
        for (let attempt = 0; attempt < 30 && write.code === "outcome_unknown"; attempt++) {
          const receipt = await client.resolveTransaction(error).catch(() => sleep(500));
          if (receipt !== undefined)
            Object.assign(write, {
              isResolved: true,
              code: receipt?.result.type === "ok" ? "ok" : "no_effect",
            });
        }
      }
      write.endTime = getTime();
      await sleep(100);
    }
  }

  /** Resolves when all matches have ended after `isStopping` was set. */
  async run() {
    const readRepeatedly = async (node) => {
      while (!this.isFinished) {
        const match = pickItem(
          this.matches.filter(
            (match) => !(match.endTime < getTime() - 2) && match.reads.length < 1000,
          ),
        );
        if (match) await this.readMatch(match, node);
        await sleep(node ? 120 : 40);
      }
    };
    [...this.cluster.ledgerNodes, undefined, undefined].forEach(readRepeatedly);
    this.#runWatch(this.owners[0], "watch");
    (async () => {
      for await (const entry of this.owners[1].followOutcomes(0)) this.outcomes.push(entry);
    })().catch((error) =>
      this.addViolation(
        "outcome feed",
        undefined,
        `followOutcomes failed: ${error.code} ${error.message}`,
      ),
    );
    const playMatches = async () => {
      await sleep(drawInteger(3000));
      while (!this.isStopping) await this.#playMatch();
    };
    await Promise.all([
      ...Array.from({ length: this.settings.matchCount }, playMatches),
      ...this.owners.map((client) => this.#runDirectWrites(client)),
    ]);
  }
}
