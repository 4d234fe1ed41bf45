// The TypeScript SDK's adapter. README.md has the commands.

import { EventEmitter, on } from "node:events";
import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { LeaseholdError, Transaction } from "@leasehold/client";
import { connect } from "@leasehold/client/node";

const client = await connect(process.argv[2]);
const handles = new Map();

function buildTransaction(operations) {
  const transaction = new Transaction();
  for (const [kind, key, first, second] of operations.map((text) => text.split(":"))) {
    if (kind === "put") transaction.put(key, first);
    else if (kind === "patch") transaction.patch(key, Number(first), second);
    else if (kind === "delete") transaction.delete(key);
    else if (kind === "add") transaction.add(key, BigInt(first));
    else if (kind === "transfer") transaction.transfer(key, first, BigInt(second));
    else if (kind === "release") transaction.release(key);
    else if (kind === "credit") transaction.credit(key, first, BigInt(second));
    else if (kind === "expect_value") transaction.expectValue(key, first);
    else if (kind === "expect_version") transaction.expectVersion(key, first);
    else transaction.expectAbsent(key);
  }
  return transaction;
}

const formatValue = (value) => (value ? Buffer.from(value).toString("hex") : "-");
const formatState = (state) => [state.sequence, ...state.values.map(formatValue)];

const parseHeight = (word) => (word === "-" ? undefined : Number(word));
const formatChange = ({ key, value, version, cause, delegation, heldCredit }) =>
  [key, formatValue(value), version ?? "-", cause, delegation ?? "-", heldCredit].join(":");

function addHandle(name, game) {
  const emitter = new EventEmitter();
  handles.set(name, { game, events: on(emitter, "event") });
  game.addListener((event) => emitter.emit("event", event));
  // The other SDKs queue the events that precede the handle. Here they show in its properties.
  if (game.standby !== null) emitter.emit("event", { type: "standby", standby: game.standby });
  return [game.number];
}

const CLIENT_COMMANDS = {
  write: async (...operations) => [await client.write(buildTransaction(operations))],
  read: async (...keys) => (await client.read(keys)).values.map(formatValue),
  is_private: async (key) => [(await client.read([key])).isPrivate(key)],
  held: async (key) => [(await client.read([key])).getHeldCredit(key)],
  async hold_reason(key) {
    const { reason, delegation, untilHeight } = (await client.read([key])).getCreditHold(key);
    return [reason, delegation ?? "-", untilHeight !== null];
  },
  async placement(name) {
    const { assignment, executor, standby } = await client.getDelegation(name);
    return [assignment.number, executor, standby ?? "-"];
  },
  deploy: async (path) => [await client.deployProgram(await readFile(path))],
  async resume_with(number, program, fuel) {
    return [(await client.resume(Number(number), { program, fuel: Number(fuel) })).number];
  },
  async outcome(expectedName) {
    for await (const { name, outcome } of client.followOutcomes()) {
      if (name !== expectedName) continue;
      return [outcome.type, outcome.type === "finished" ? formatValue(outcome.value) : ""];
    }
  },
  async changes(prefix, after, lastHeight) {
    const words = [];
    for await (const { height, changes } of client.followChanges(prefix, parseHeight(after))) {
      words.push(...changes.map(formatChange));
      if (height !== null && height >= Number(lastHeight)) return words;
    }
  },
  async history(key, after) {
    const words = [];
    for await (const change of client.readHistory(key, parseHeight(after)))
      words.push(formatChange(change));
    return words;
  },
  async recording(name, token) {
    const words = [];
    for await (const frame of client.readRecording(name, { token })) {
      const { sequence, writer, input, missedCount, changedKeys, state } = frame;
      const records = state.keys.map((key) => `${key}=${formatValue(state.getValue(key))}`);
      const fields = [sequence, writer ?? "-", formatValue(input), missedCount];
      words.push([...fields, changedKeys.toSorted(), records.sort()].join(":"));
    }
    return words;
  },
  async delegate(handle, name, keys, optionList, ...operations) {
    const options = Object.fromEntries(optionList.split(",").map((text) => text.split("=")));
    const [source, target, amount] = options.fee?.split(":") ?? [];
    const [prefix, recipient] = options.remainder?.split(":") ?? [];
    const game = await client.delegate(name, {
      keys: keys.split(","),
      transaction: buildTransaction(operations),
      fees: source && [{ source, target, amount: BigInt(amount) }],
      prefixes: options.prefix && [options.prefix],
      privatePrefixes: options.private && [options.private],
      temporary: options.temporary && [options.temporary],
      remainders: prefix && [{ prefix, target: recipient }],
      program: options.program,
      tickMs: options.tick_hz && 1000 / Number(options.tick_hz),
      randomSeed: options.seed && BigInt(options.seed),
      fuel: options.fuel && Number(options.fuel),
      executor: options.executor,
      checkpointIntervalMs: Number(options.interval_ms ?? 1000),
      autoResume: "auto_resume" in options || undefined,
      standby: "standby" in options,
      reassign: "reassign" in options,
      recoveryTimeoutMs: options.recovery_ms && Number(options.recovery_ms),
      maxQueueDelayMs: options.queue_ms && Number(options.queue_ms),
      record: "record" in options,
      replay: "replay" in options,
      subscribe: "subscribe" in options,
    });
    return addHandle(handle, game);
  },
  attach: async (handle, name) => addHandle(handle, await client.attach(name)),
  join: async (handle, token) => addHandle(handle, await client.join(token, { subscribe: true })),
};

const HANDLE_COMMANDS = {
  async apply(handle, ...operations) {
    handle.applied = await handle.game.apply(buildTransaction(operations));
    return [handle.applied.sequence];
  },
  async increment({ game }, key, count) {
    for (let remaining = Number(count); remaining > 0;) {
      const value = BigUint64Array.of(game.state.getInteger(key) + 1n);
      try {
        await game.apply(new Transaction().put(key, new Uint8Array(value.buffer)));
        remaining--;
      } catch (error) {
        if (error.code !== "rolled_back") throw error;
        game.acknowledgeRollback();
      }
    }
  },
  call: async ({ game }, input) => [Buffer.from((await game.call(input)).reply).toString()],
  add_keys: ({ game }, keys, ...operations) =>
    game.addKeys(keys.split(","), { transaction: buildTransaction(operations) }),
  add_paying_key: ({ game }, key, source, target, amount, requestId) =>
    game.addKeys([key], { fees: [{ source, target, amount: BigInt(amount) }], requestId }),
  async copy({ game }) {
    await game.read();
    return game.state.keys
      .toSorted()
      .map((key) => `${key}=${formatValue(game.state.getValue(key))}`);
  },
  async commit({ game, applied }) {
    game.requestCheckpoint();
    await applied.committed;
  },
  async finish({ game }, result, ...operations) {
    await game.finish(buildTransaction(operations), result);
  },
  replace_program: ({ game }, hash) => game.replaceProgram(hash),
  reset_slot: async ({ game }, slot) => [await game.resetSlot(Number(slot))],
  renew_token: ({ game }, token) => game.renewToken(token),
  revoke: ({ game }) => game.revoke(),
  abandon: ({ game }) => game.abandon(),
  state: async ({ game }) => formatState(await game.read()),
  resume: async ({ game }) => formatState(await game.resume()),
  acknowledge: ({ game }) => formatState(game.acknowledgeRollback()),
  token: ({ game }, slot, key) => [
    game.issueToken(Number(slot), { rules: [{ allow: "put", keys: [key] }] }),
  ],
  sender_token: ({ game }, slot) => [game.issueToken(Number(slot), { maySend: true })],
  send({ game }, text, ...recipients) {
    if (recipients[0] === "observers")
      return game.sendMessage(text, { slots: [], observers: true });
    return game.sendMessage(text, recipients.length > 0 ? { slots: recipients.map(Number) } : {});
  },
  connected: ({ game }) => [...game.connectedSlots].toSorted(),
  leave: ({ game }) => game.close(),
  observer_token: ({ game }, delayMs = 0) => [
    game.issueObserverToken({ delayMs: Number(delayMs) }),
  ],
  async event({ events }, type) {
    let event;
    do [event] = (await events.next()).value;
    while (event.type !== type);
    if (type === "update") return [event.writer, ...event.changedKeys];
    if (type === "presence") return [event.slot, event.isConnected];
    if (type === "message") return [event.writer ?? "-", Buffer.from(event.payload).toString()];
    if (type === "connection") return [event.connectionState];
    if (type === "rolled_back") return formatState(event.state);
    if (type === "standby") return [event.standby ?? "-"];
    if (type === "failed_over") return [event.previousExecutor, event.executor];
    if (type === "ended") return [event.delegation.end.reason];
    if (type === "closed") return [event.reason.code];
  },
};

for await (const line of createInterface(process.stdin)) {
  const [command, ...words] = line.split(" ");
  try {
    const result = await (command in CLIENT_COMMANDS
      ? CLIENT_COMMANDS[command](...words)
      : HANDLE_COMMANDS[command](handles.get(words[0]), ...words.slice(1)));
    console.log(["ok", ...(result ?? [])].join(" "));
  } catch (error) {
    if (!(error instanceof LeaseholdError)) throw error;
    console.log(`error ${error.code} ${error.message}`);
  }
}
client.close();
