/**
 * A show is a recorded match with private records, four players and an audience. Transaction `id` sets its
 * own byte of `marks`, puts its ID into `stamp` and adds 1 to `count`, so every state names its last
 * transaction, and has a `sum` over all that it contains. One event has all that the show's clients saw.
 *
 * | Slot | Holder |
 * | 0 | The owner, which also samples the presence of the others |
 * | 1 | Stays, renews its short token, and sends messages |
 * | 2 | Loses its seat to another player by a reset |
 * | 3 | Falls silent, or loses its connections, without releasing the slot |
 * | 4 | Leaves. Its token may send no message. |
 */
import { Client, Transaction } from "@leasehold/client";
import { endName, RECOVERY_TERMS, startName } from "./names.js";
import { createRandom, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

const STEP_COUNT = 100;
const STEP_MS = 200;
const MARK_COUNT = 512;
const DELAYS_MS = [3000, 7000];
const CLOSE_TIMEOUT_MS = 100000;

export const getWeight = (id) => (id + 1) ** 2;

function listMarks(bytes) {
  const ids = [];
  for (let id = 0; id < bytes.length; id++) if (bytes[id] > 0) ids.push(id);
  return ids;
}

const getCode = (request) =>
  request.then(
    () => "ok",
    (error) => error.code ?? String(error),
  );

/** A client whose sockets send nothing once `mute` is called. That may also reset the open ones. */
function createMutableClient(options) {
  let isMuted = false;
  const sockets = [];
  const createSocket = (url) => {
    const socket = options.createSocket(url);
    sockets.push(socket);
    const send = socket.send.bind(socket);
    return Object.assign(socket, { send: (data) => isMuted || send(data) });
  };
  const mute = (resetsSockets) => {
    isMuted = true;
    if (resetsSockets) sockets.forEach((socket) => socket.terminate());
  };
  return { client: new Client({ ...options, createSocket }), mute };
}

class Show {
  #log = { transactions: [], messages: [], streams: [], samples: [], requests: [] };
  #pending = [];
  /** By slot: the holder's handle, "joining", or nothing while the slot is certainly vacant. */
  #holders = new Map();
  #writers = new Map();
  #lastApplied;

  constructor(context, name, random) {
    Object.assign(this, { context, name, random });
    this.keys = ["count", "stamp", "marks"].map((key) => `${KEY_PREFIX}${name}/${key}`);
  }

  /** Returns once the name has its outcome, with the task that waits for the audience. */
  async run() {
    const { context, name, keys, random } = this;
    this.terms = random.pick(RECOVERY_TERMS);
    this.owner = await startName(context.client, name, {
      ...{ keys, record: true, subscribe: true, autoResume: true, ...this.terms },
      privatePrefixes: [`${KEY_PREFIX}${name}/`],
      transaction: new Transaction().add(keys[0], 0).put(keys[2], new Uint8Array(MARK_COUNT)),
    });
    if (this.owner) await this.#play();
    await endName(context, name, keys[0]);
    return { audience: this.owner && this.#recordShow() };
  }

  #describeState(state) {
    const [count, stamp] = this.keys.slice(0, 2).map((key) => Number(state.getInteger(key)));
    const marks = listMarks(state.getValue(this.keys[2]));
    const sum = marks.reduce((sum, id) => sum + getWeight(id), 0);
    const { delegation, sequence } = state;
    return { delegation, sequence, count, markCount: marks.length, id: stamp - 1, sum };
  }

  #addStream(fields) {
    const stream = { ...fields, entries: [] };
    this.#log.streams.push(stream);
    const addEntry = (type, { state, ...others }) =>
      stream.entries.push({
        ...{ type, at: performance.now(), ...others },
        ...(state && this.#describeState(state)),
      });
    return { stream, addEntry };
  }

  #observeHandle(handle, fields) {
    const { stream, addEntry } = this.#addStream(fields);
    addEntry("opened", { state: handle.state });
    handle.addListener(({ type, state, slot, isConnected, payload, connectionState, reason }) => {
      const message = payload && Number(Buffer.from(payload).toString());
      addEntry(type, { state, slot, isConnected, message, connectionState, code: reason?.code });
    });
    const waitForClose = async () => {
      await this.ended;
      stream.hasClosed = Boolean(await Promise.race([handle.closed, sleep(CLOSE_TIMEOUT_MS)]));
      handle.close();
    };
    if (fields.closesAtEnd) this.#pending.push(waitForClose());
    return handle;
  }

  async #recordRequest(kind, request) {
    const start = performance.now();
    const code = await getCode(request);
    this.#log.requests.push({ kind, start, at: performance.now(), code });
    return code;
  }

  async #watch(client, viewer, delayMs) {
    const token = this.owner.issueObserverToken({ delayMs, mayReadPrivate: true });
    const handle = await client.join(token, { subscribe: true }).catch(ignoreRefusal);
    if (handle) this.#observeHandle(handle, { viewer, delayMs, closesAtEnd: true });
  }

  async #readRecording(client, viewer, { delayMs, follow }) {
    const token = delayMs && this.owner.issueObserverToken({ delayMs, mayReadPrivate: true });
    const { stream, addEntry } = this.#addStream({ viewer, delayMs, isRecording: true });
    const readFrames = async () => {
      for await (const frame of client.readRecording(this.name, { token, follow })) {
        const { state, sequence: frameSequence, writer, missedCount } = frame;
        addEntry("frame", { state, frameSequence, writer, missedCount });
      }
    };
    return (stream.code = await getCode(readFrames()));
  }

  /** A delayed token must open nothing on an executor, and read no private record on the ledger. */
  async #misuseDelayedToken() {
    const token = this.owner.issueObserverToken({ delayMs: DELAYS_MS[0] });
    const options = { ...this.context.keylessOptions, relays: [], token, timeoutMs: 5000 };
    const client = new Client(options);
    await this.#recordRequest("delayed_join", client.join(token, { subscribe: true }));
    const records = await client.read(this.keys).catch(ignoreRefusal);
    this.#log.delayedRead = records && {
      readHeight: records.height,
      hasValues: records.values.some(Boolean),
    };
    client.close();
  }

  #issueToken(slot, options) {
    const [countKey, stampKey, marksKey] = this.keys;
    const rules = [
      { allow: "increase", keys: [countKey] },
      { allow: "put", keys: [stampKey] },
      { allow: "patch", keys: [marksKey] },
    ];
    return this.owner.issueToken(slot, { rules, mayReadPrivate: true, ...options });
  }

  async #join(viewer, slot, token, client = this.context.playerClient, options = {}) {
    this.#holders.set(slot, "joining");
    // A slow join would report the executor as unreachable, which pauses the timeouts of presence.
    const request = client.join(token, { subscribe: true, autoRevoke: false, ...options });
    if ((await this.#recordRequest(`join_${viewer}`, request)) !== "ok") return;
    const closesAtEnd = ["steady", "successor"].includes(viewer);
    const handle = this.#observeHandle(await request, { viewer, slot, closesAtEnd });
    this.#holders.set(slot, handle);
    return handle;
  }

  async #runSteadyPlayer() {
    const token = this.#issueToken(1, { maySend: true, validityMs: 12000 });
    const handle = await this.#join("steady", 1, token, undefined, { maxQueueDelayMs: 1500 });
    if (!handle) return;
    this.#writers.set("steady", handle);
    await this.#recordRequest("renew", handle.renewToken(this.#issueToken(1, { maySend: true })));
  }

  async #runSeat() {
    const oldToken = this.#issueToken(2);
    const first = await this.#join("replaced", 2, oldToken);
    if (!first) return;
    this.#writers.set("replaced", first);
    await sleep(3000);
    this.#holders.set(2, "joining");
    if ((await this.#recordRequest("reset", this.owner.resetSlot(2, 0))) !== "ok") return;
    const second = await this.#join("successor", 2, this.#issueToken(2));
    if (!second) return;
    this.#writers.set("successor", second);
    await this.#recordRequest("repeated_reset", this.owner.resetSlot(2, 0));
    for (let attempt = 0; attempt < 3 && !this.hasEnded; attempt++) {
      const request = this.context.playerClient.join(oldToken).then((handle) => handle.close());
      await this.#recordRequest("old_token", request);
      await sleep(4000);
    }
  }

  async #runSilentPlayer() {
    const { client, mute } = createMutableClient(this.context.keylessOptions);
    if (await this.#join("silent", 3, this.#issueToken(3), client)) {
      await sleep(2000 + this.random.drawInteger(6000));
      mute(this.random.pick([true, false]));
      this.#holders.delete(3);
    }
    await this.ended;
    client.close();
  }

  async #runLeavingPlayer() {
    const handle = await this.#join("leaving", 4, this.#issueToken(4));
    if (!handle) return;
    await this.#sendMessage("leaving", handle);
    await sleep(2000 + this.random.drawInteger(6000));
    handle.close();
    this.#holders.delete(4);
  }

  async #submit(writer, handle, isFinish) {
    const [countKey, stampKey, marksKey] = this.keys;
    const entry = { id: this.#log.transactions.length, writer, start: performance.now() };
    this.#log.transactions.push(entry);
    const stamp = Buffer.alloc(8);
    stamp.writeUInt32LE(entry.id + 1);
    const transaction = new Transaction().add(countKey, 1).put(stampKey, stamp);
    transaction.patch(marksKey, entry.id, Uint8Array.of(1));
    handle.acknowledgeRollback();
    const applyTransaction = async () => {
      const { delegation, sequence, isSequenceExact, committed } = await handle.apply(transaction);
      Object.assign(entry, { appliedAt: performance.now(), delegation });
      if (isSequenceExact) this.#lastApplied = Object.assign(entry, { sequence });
      await committed;
    };
    entry.code = await getCode(isFinish ? handle.finish(transaction) : applyTransaction());
  }

  async #sendMessage(sender, handle) {
    const recipients = this.random.pick([{}, { slots: [1] }, { slots: [0, 2], observers: true }]);
    const message = { id: this.#log.messages.length, sender, ...recipients };
    this.#log.messages.push(Object.assign(message, { afterId: this.#lastApplied?.id }));
    message.code = await getCode(handle.sendMessage(String(message.id), recipients));
  }

  #samplePresence() {
    const slots = [1, 2, 3, 4];
    this.#log.samples.push({
      at: performance.now(),
      view: this.owner.connectionState === "connected" ? [...this.owner.connectedSlots] : null,
      present: slots.filter((slot) => this.#holders.get(slot)?.connectionState === "connected"),
      absent: slots.filter((slot) => !this.#holders.has(slot)),
    });
  }

  async #play() {
    const { context, owner } = this;
    this.ended = new Promise((resolve) => (this.markEnded = resolve));
    this.#writers.set("owner", owner);
    this.#observeHandle(owner, { viewer: "owner", slot: 0, closesAtEnd: true });
    this.#pending.push(
      ...[0, 1].map(() => this.#watch(context.playerClient, "relayed")),
      this.#watch(context.directClient, "direct"),
      ...DELAYS_MS.map((delayMs) => this.#watch(context.playerClient, "delayed", delayMs)),
      this.#readRecording(context.client, "follower", { follow: true }),
      this.#readRecording(context.playerClient, "follower", { follow: true, delayMs: 5000 }),
      ...[this.#runSteadyPlayer(), this.#runSeat(), this.#runSilentPlayer()],
      ...[this.#runLeavingPlayer(), this.#misuseDelayedToken()],
    );
    for (let step = 0; step < STEP_COUNT && !context.isStopping; step++) {
      for (const [writer, handle] of this.#writers) {
        this.#pending.push(this.#submit(writer, handle));
        const maySend = ["owner", "steady"].includes(writer);
        if (maySend && step % 3 === 0) this.#pending.push(this.#sendMessage(writer, handle));
      }
      this.#samplePresence();
      await sleep(STEP_MS);
    }
    this.#writers.clear();
    if (this.random.drawInteger(4) === 0) return;
    this.#pending.push(this.#submit("owner", owner, true));
    await Promise.race([this.#pending.at(-1), sleep(40000)]);
  }

  async #recordShow() {
    const { context, name, keys, terms } = this;
    this.hasEnded = true;
    this.markEnded();
    // A task may add another.
    for (let count = 0; count < this.#pending.length;) {
      count = this.#pending.length;
      await Promise.all(this.#pending);
    }
    await waitUntil(`the recording of ${name}`, 180000, async () => {
      return (await this.#readRecording(context.client, "reader", {})) !== "unavailable";
    });
    const { values } = await waitUntil(`a read of ${name}`, 180000, () =>
      context.client.read(keys),
    );
    const final = { count: Number(Buffer.from(values[0]).readBigUInt64LE()) };
    context.recordEvent("show", { name, terms, ...final, ids: listMarks(values[2]), ...this.#log });
  }

  /** Reads the recording again, after the archives have lost their disks in turn. */
  async recordReplay() {
    const { client, recordEvent } = this.context;
    await this.#readRecording(client, "reader", {});
    recordEvent("show_replay", { name: this.name, stream: this.#log.streams.at(-1) });
  }
}

/** Ends once `context.isStopping` is set and every show is recorded. */
export async function runShows(context, workerIndex) {
  const random = createRandom(`${context.seed}/shows/${workerIndex}`);
  context.directClient ??= new Client({ ...context.keylessOptions, relays: [] });
  const [shows, audiences] = [[], []];
  const recordFailure = (error) => context.recordEvent("failure", { message: error.stack });
  for (let round = 0; !context.isStopping; round++) {
    const show = new Show(context, `show/${workerIndex}/${round}`, random);
    const { audience } = await show.run();
    if (!audience) continue;
    shows.push(show);
    audiences.push(audience.catch(recordFailure));
  }
  await Promise.all(audiences);
  for (const show of shows) await show.recordReplay();
}
