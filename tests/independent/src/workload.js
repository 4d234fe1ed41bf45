/** The recorded writers: matches in every recovery mode, and direct writes that race with them. */
import {
  buildSetup,
  buildTransfer,
  createTable,
  decodeTable,
  listTransferRules,
  MARK_COUNT,
} from "./table.js";
import { recordRevoke, RECOVERY_TERMS } from "./names.js";
import { createRandom, ignoreRefusal, sleep, waitUntil } from "./support.js";

const MODES = [
  "manual",
  "auto_resume",
  "replay",
  "guarded_replay",
  "guarded_replay",
  "two_writers",
  "takeover",
];
const ENDINGS = ["finish", "finish", "finish", "revoke_then_finish", "abandon", "time_out"];
const TICK_MS = 100;

function recordState({ recordEvent }, table, source, name, state, start) {
  const values = table.keys.map((key) => state.getValue(key));
  const { delegation, sequence } = state;
  recordEvent("state", {
    source,
    name,
    delegation,
    sequence,
    start,
    ...decodeTable(table, values),
  });
}

async function writeDirectly({ client, recordEvent }, table, random) {
  const { transaction, fields } = buildTransfer(table, random, random.drawInteger(4) === 0);
  const id = { table: table.id, index: fields.index };
  recordEvent("submit", { kind: "direct", ...fields });
  try {
    const version = await client.write(transaction);
    recordEvent("result", { ...id, code: "committed", height: parseInt(version) });
  } catch (error) {
    const result = { code: error.code, lock: error.refusal?.value?.delegation };
    if (error.code === "outcome_unknown") {
      const resolveReceipt = async () => [await client.resolveTransaction(error)];
      const [receipt] = await waitUntil("a receipt", 180000, resolveReceipt);
      Object.assign(result, { code: receipt ? "committed" : "no_effect", height: receipt?.height });
    }
    recordEvent("result", { ...id, ...result });
  }
}

/** One name, from `delegate` to its outcome. */
class Match {
  #pending = [];
  #writers = [];
  /** The version of `marks` that each acknowledged transaction created, and that one's index. */
  #versions = [];

  constructor(context, table, name, random) {
    Object.assign(this, { context, table, name, random, recordEvent: context.recordEvent });
    this.mode = random.pick(MODES);
    this.ending = random.pick(ENDINGS);
    this.options = { replay: this.mode.endsWith("replay"), autoResume: this.mode !== "manual" };
  }

  async run() {
    const { transaction, fields } = buildTransfer(this.table, this.random, false);
    this.recordEvent("submit", { kind: "fee", name: this.name, ...fields });
    const durationMs = this.ending === "time_out" ? 8000 : 600000;
    const terms = {
      keys: this.table.keys,
      transaction,
      durationMs,
      ...this.random.pick(RECOVERY_TERMS),
    };
    // Each repetition of the request, concurrent or late, must not charge the fee again.
    const repeatRequest = async () =>
      (await this.#delegate(this.context.otherClient, { ...terms, slot: null }))?.close();
    // A single request with a short timeout shows whether a refusal is true to the ledger.
    const isSingleRequest = this.mode === "manual";
    const client = isSingleRequest ? this.context.shortTimeoutClient : this.context.client;
    const [handle] = await Promise.all([
      this.#delegate(client, { ...terms, ...this.options }),
      isSingleRequest || repeatRequest(),
    ]);
    if (handle) await this.#play(this.#addWriter(handle));
    else await this.#waitUntilRequestsExpire();
    await this.#endName();
    await Promise.all(this.#pending);
    this.#writers.forEach((writer) => writer.handle.close());
    if (handle) await repeatRequest();
  }

  async #delegate(client, options) {
    const fields = { name: this.name, start: performance.now() };
    try {
      const handle = await client.delegate(this.name, options);
      this.recordEvent("delegate", { ...fields, code: "ok", origin: handle.assignment.origin });
      return handle;
    } catch (error) {
      this.isGrantUnknown ||= error.code === "outcome_unknown";
      this.recordEvent("delegate", { ...fields, code: error.code, message: error.message });
    }
  }

  /** A request whose outcome is unknown can still be granted, for at most 150 blocks. */
  async #waitUntilRequestsExpire() {
    const { client } = this.context;
    const lastHeight = (await waitUntil("a height", 180000, () => client.getHeight())) + 150;
    await waitUntil(`the expiry of the requests for ${this.name}`, 600000, async () => {
      const hasExpired = (await client.getHeight()) > lastHeight;
      return !this.isGrantUnknown || hasExpired || (await client.getDelegation(this.name));
    });
  }

  #addWriter(handle) {
    const writer = { handle, id: `${this.name}#${this.#writers.length}`, isClosed: false };
    this.#writers.push(writer);
    handle.closed.then(() => (writer.isClosed = true));
    handle.addListener((event) => {
      if (event.type === "replayed") this.recordEvent("replayed", { writer: writer.id });
      if (event.type === "rolled_back") {
        recordState(this.context, this.table, "rollback", this.name, event.state);
      }
    });
    return writer;
  }

  async #addSecondWriter(first) {
    if (this.mode === "two_writers") {
      const token = first.handle.issueToken(1, { rules: listTransferRules(this.table) });
      this.#addWriter(await this.context.playerClient.join(token));
    } else if (this.mode === "takeover") {
      this.#addWriter(await this.context.otherClient.attach(this.name, this.options));
      this.recordEvent("fenced", { writer: first.id });
    }
  }

  async #play(first) {
    const tickCount = 40 + this.random.drawInteger(120);
    let joining;
    for (let tick = 0; tick < tickCount && !this.context.isStopping; tick++) {
      if (tick === 15) joining = this.#addSecondWriter(first).catch(ignoreRefusal);
      if (tick === 30 && this.ending === "revoke_then_finish") {
        const resumeMatch = () => first.handle.resume();
        this.#pending.push(
          recordRevoke(this.context, this.name, first.handle, () => first.handle.revoke())
            .then(resumeMatch)
            .catch(ignoreRefusal),
        );
      }
      if (tick % 20 === 10) this.#pending.push(this.#readState(first).catch(ignoreRefusal));
      for (const writer of this.#writers) this.#pending.push(this.#submit(writer, "apply"));
      if (this.#writers.every((writer) => writer.isClosed)) break;
      await sleep(TICK_MS);
    }
    await joining;
    if (this.ending.endsWith("finish")) {
      const writer = this.mode === "takeover" ? this.#writers.at(-1) : first;
      const finishing = this.#submit(writer, "finish");
      this.#pending.push(finishing);
      await Promise.race([finishing, sleep(40000)]);
    }
  }

  async #readState({ handle }) {
    const start = performance.now();
    recordState(this.context, this.table, "executor", this.name, await handle.read(), start);
  }

  /** Half of the transactions expect the latest version, and an eighth an outdated one. */
  #drawGuard() {
    if (this.mode !== "guarded_replay") return;
    const age = this.random.pick([1, 1, 1, 1, 2, 0, 0, 0]);
    return this.#versions[this.#versions.length - age];
  }

  async #submit({ handle, id: writer }, kind) {
    if (handle.acknowledgeRollback() && this.mode === "manual") {
      this.#pending.push(handle.resume().catch(ignoreRefusal));
    }
    const movesItem = kind === "apply" && this.random.drawInteger(8) === 0;
    const guard = kind === "apply" ? this.#drawGuard() : undefined;
    const { transaction, fields } = buildTransfer(
      this.table,
      this.random,
      movesItem,
      guard?.version,
    );
    const id = { table: this.table.id, index: fields.index };
    fields.guardIndex = guard?.index;
    this.recordEvent("submit", { kind, name: this.name, writer, mode: this.mode, ...fields });
    try {
      let committed;
      if (kind === "finish") {
        committed = await handle.finish(transaction, String(id.index));
      } else {
        const { committed: outcome, ...applied } = await handle.apply(transaction);
        this.recordEvent("applied", { ...id, ...applied });
        if (applied.isSequenceExact) {
          this.#versions.push({
            index: id.index,
            version: `d${applied.delegation}.${applied.sequence}`,
          });
        }
        committed = await outcome;
      }
      this.recordEvent("result", { ...id, code: "committed", ...committed });
    } catch (error) {
      this.recordEvent("result", { ...id, code: error.code ?? String(error) });
    }
  }

  /** Drives the name to an outcome, whatever state the faults left it in. */
  #endName() {
    const { client } = this.context;
    return waitUntil(`the outcome of ${this.name}`, 180000, async () => {
      const info = await client.getDelegation(this.name).catch((error) => {
        if (error.code !== "not_found") throw error;
      });
      if (!info || info.end?.continuation.type === "terminal") return true;
      if (info.end) {
        await writeDirectly(this.context, this.table, this.random);
      } else if (this.ending !== "time_out") {
        const handle = await client.attach(this.name, { slot: null });
        await recordRevoke(this.context, this.name, handle, () => handle.abandon()).finally(() =>
          handle.close(),
        );
      }
      await sleep(300);
    });
  }
}

/** Plays matches on one table after another, or only writes directly if `isDirectOnly`. */
async function runTables(context, workerIndex, isDirectOnly) {
  const random = createRandom(`${context.seed}/worker/${workerIndex}`);
  for (let tableIndex = 0; !context.isStopping; tableIndex++) {
    const table = createTable(`${workerIndex}.${tableIndex}`);
    await waitUntil(`the creation of table ${table.id}`, 180000, async () => {
      await context.client.write(buildSetup(table)).catch(ignoreRefusal);
      return (await context.client.read([table.marksKey])).getValue(table.marksKey);
    });
    context.tables.push(table);
    context.currentTables[workerIndex] = table;
    for (let round = 0; table.nextIndex < MARK_COUNT / 2 && !context.isStopping; round++) {
      if (!isDirectOnly)
        await new Match(context, table, `audit/${table.id}/${round}`, random).run();
      await Promise.all([0, 1].map(() => writeDirectly(context, table, random)));
    }
  }
}

/** Writes to a third of the tables. A write after a revert abandons the match; the rest resume. */
async function runContender(context) {
  const random = createRandom(`${context.seed}/contender`);
  const writer = { ...context, client: context.shortTimeoutClient };
  const pending = [];
  while (!context.isStopping) {
    const table = context.currentTables[random.drawInteger(Math.ceil(context.tableCount / 3))];
    if (table?.nextIndex < MARK_COUNT - 64) pending.push(writeDirectly(writer, table, random));
    await sleep(6000 / context.tableCount);
  }
  await Promise.all(pending);
}

/** Returns tasks that end once `context.isStopping` is set and every request has its outcome. */
export function startWorkload(context) {
  context.currentTables.length = context.tableCount;
  const startWorker = (_, index) => runTables(context, index, index % 12 === 11);
  return [runContender(context), ...Array.from({ length: context.tableCount }, startWorker)];
}
