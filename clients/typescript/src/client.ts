/** The entry point of the SDK. */

import { sleep } from "./async.js";
import { CLIENT_TARGET, Driver } from "./core/driver.js";
import { Delegation } from "./delegation.js";
import { createInvalidError, RefusedError } from "./errors.js";
import { Handle } from "./handle.js";
import { checkOptions, guardMethods } from "./option-checks.js";
import {
  CLIENT_OPTIONS,
  DELEGATE_OPTIONS,
  HANDLE_OPTIONS,
  JOIN_OPTIONS,
  PROGRAM_CHANGE_OPTIONS,
  RECORDING_OPTIONS,
} from "./option-names.js";
import type {
  ClientOptions,
  DelegateOptions,
  HandleOptions,
  JoinOptions,
  ProgramChange,
  RecordingOptions,
} from "./options.js";
import { type Changes, Records, type RecordsFields, State, type StateFields } from "./records.js";
import { toBytes, Transaction } from "./transaction.js";
import type {
  Assignment,
  Change,
  ChangeBatch,
  DelegationInfo,
  LeaseInfo,
  OutcomeEntry,
  Receipt,
} from "./types.js";

/** Conflicting updates spread their next attempts over about one block. */
const MAX_UPDATE_BACKOFF_MS = 400;
/** What the promises of an uncommitted transaction cost against `bufferBytes`. */
const TRANSACTION_OVERHEAD_BYTES = 512;
/** The core's address space, which `Infinity` stands for. */
const MAX_BUFFER_BYTES = 2 ** 32 - 1;

/** What one block changed within a watch's filter. */
export interface WatchBlock {
  height: number;
  records: Records;
  delegations: readonly DelegationInfo[];
}

/** The first state of a read, or the state after one committed transaction or addition of keys. */
export interface RecordingFrame {
  sequence: number;
  state: State;
  /** All keys in the first frame, and after a hole. */
  changedKeys: readonly string[];
  /** Since the start of the match, without the pauses between delegations. */
  timeMs: number;
  /** The slot that submitted the transaction, if one did. */
  writer: number | null;
  /** Of a call of the program, if the reader may see that slot's inputs. */
  input: Uint8Array | null;
  /** The transactions since the previous frame that no archive has. `state` includes them. */
  missedCount: number;
}

export class Client {
  readonly #driver: Driver;
  readonly #timeoutMs: number;
  /** Releases the slots of a page that unloads, so that a reload uses no slot epoch. */
  readonly #handlePageHide = ({ persisted }: PageTransitionEvent): void => {
    if (!persisted) this.close();
  };

  constructor(options: ClientOptions) {
    const {
      chainId,
      ledgerUrls,
      archiveUrls = [],
      relays,
      key,
      token,
      timeoutMs = 30_000,
      createSocket,
    } = checkOptions(options, CLIENT_OPTIONS, "Client");
    if (!createSocket && !("WebSocket" in globalThis)) {
      throw createInvalidError(
        'this runtime has no WebSocket: pass createSocket, or use connect from "@leasehold/client/node"',
      );
    }
    this.#driver = new Driver(
      { ledgerUrls, archiveUrls, createSocket },
      { chainId, relays, key, token, timeoutMs },
    );
    this.#timeoutMs = timeoutMs;
    if ("addEventListener" in globalThis) addEventListener("pagehide", this.#handlePageHide);
  }

  /** Reads `keys` at one height. The read is linearizable unless `minHeight` is set. */
  async read(keys: readonly string[], options: { minHeight?: number } = {}): Promise<Records> {
    return new Records(await this.#call<RecordsFields>("read", { ...options, keys }));
  }

  /** Yields the records with `prefix` in key order. All pages are of one height. */
  async *listRecords(prefix: string): AsyncGenerator<Records> {
    for await (const page of this.#driver.iterateStream<RecordsFields>("list_records", { prefix }))
      yield new Records(page);
  }

  /** Writes atomically and waits for finality. Returns the version of the changed records. */
  async write(transaction: Transaction): Promise<string> {
    return this.#call("write", { transaction: transaction.getEncoding() });
  }

  /**
   * Reads `keys`, and writes what `change` adds to a transaction that is guarded by their versions.
   * If one of them changed in between, it reads and calls `change` again. Throw to write nothing.
   */
  async update(
    keys: readonly string[],
    change: (records: Records, transaction: Transaction) => unknown,
  ): Promise<string> {
    const deadline = performance.now() + this.#timeoutMs;
    for (;;) {
      const records = await this.read(keys);
      const transaction = new Transaction().expectUnchanged(records);
      await change(records, transaction);
      try {
        return await this.write(transaction);
      } catch (error) {
        const refusal = error instanceof RefusedError ? error.refusal : undefined;
        const isConflict =
          refusal?.type === "operation_failed" && refusal.value.operationIndex < keys.length;
        if (!isConflict || performance.now() > deadline) throw error;
      }
      await sleep(Math.random() * MAX_UPDATE_BACKOFF_MS);
    }
  }

  /** Determines the outcome of an `OutcomeUnknownError`: its receipt, or null for no effect. */
  async resolveTransaction({
    transactionId,
    validUntilHeight,
  }: {
    transactionId: string;
    validUntilHeight: number;
  }): Promise<Receipt | null> {
    return this.#call("resolve_transaction", { transactionId, validUntilHeight });
  }

  /** Waits until no delegation locks any of `keys`, and returns their values. */
  async waitUntilWritable(keys: readonly string[], timeoutMs = this.#timeoutMs): Promise<Records> {
    return new Records(await this.#call<RecordsFields>("wait_until_writable", { keys, timeoutMs }));
  }

  /** Yields every block after `afterHeight`, or from now on. Throws `gap` rather than skip one. */
  watch(
    filter: { prefix: string } | { delegation: number },
    afterHeight?: number,
  ): AsyncGenerator<WatchBlock> {
    // A generator runs only from its first iteration, which would skip the blocks until then.
    const startHeight = Promise.resolve(afterHeight ?? this.#call<number>("get_watch_start"));
    startHeight.catch(() => undefined);
    return this.#iterateBlocks(filter, startHeight);
  }

  async *#iterateBlocks(filter: object, startHeight: Promise<number>): AsyncGenerator<WatchBlock> {
    type Block = Omit<WatchBlock, "records"> & { records: RecordsFields };
    for await (const block of this.#driver.iterateStream<Block>("watch", {
      ...filter,
      afterHeight: await startHeight,
    }))
      yield { ...block, records: new Records(block.records) };
  }

  /**
   * Yields each name's one outcome after `afterCursor`, of one owner's ID or of all owners. Without
   * a cursor it starts at the oldest that is retained. With one it throws `gap` rather than skip.
   */
  followOutcomes(
    afterCursor: number | null = null,
    owner: number | null = null,
  ): AsyncGenerator<OutcomeEntry, never> {
    const entries = this.#driver.iterateStream("follow_outcomes", { afterCursor, owner });
    return entries as AsyncGenerator<OutcomeEntry, never>;
  }

  /**
   * Yields every settled change under `prefix` after `afterHeight` once, in whole blocks, from any
   * archive. Without a height it begins with the existing records. Throws `gap` rather than skip.
   */
  followChanges(prefix: string, afterHeight?: number | null): AsyncGenerator<ChangeBatch, never> {
    const batches = this.#driver.iterateStream("follow_changes", { prefix, afterHeight });
    return batches as AsyncGenerator<ChangeBatch, never>;
  }

  /** Yields the changes of `key` after `afterHeight`, or all that are retained, oldest first. */
  async *readHistory(key: string, afterHeight?: number | null): AsyncGenerator<Change, void> {
    do {
      const page = await this.#call<{ changes: Change[]; nextAfter: number | null }>(
        "read_history",
        { key, afterHeight },
      );
      yield* page.changes;
      afterHeight = page.nextAfter;
    } while (afterHeight !== null);
  }

  /**
   * Yields the start and every committed transaction of a delegation with `record` and of its
   * successors, from any archive. With a player's or an observer's token, `name` may be empty.
   * Throws `gap` if no archive has the last transactions.
   */
  async *readRecording(
    name: string,
    options: RecordingOptions = {},
  ): AsyncGenerator<RecordingFrame, void> {
    type Frame = Omit<RecordingFrame, "state"> & Changes & { state: StateFields | null };
    const frames = this.#driver.iterateStream<Frame>("read_recording", {
      ...options,
      name,
      packUpdates: true,
    });
    let state!: State, changedKeys;
    for await (const frame of frames) {
      [state, changedKeys] = frame.state
        ? [new State(frame.state), frame.changedKeys]
        : state.applyChanges(frame);
      const { sequence, timeMs, writer, input, missedCount } = frame;
      yield { sequence, state, changedKeys, timeMs, writer, input, missedCount };
    }
  }

  /** Locks the keys and opens a handle. It is idempotent on `name`, so a retry charges no fee. */
  async delegate(name: string, options: DelegateOptions): Promise<Delegation> {
    const transaction = options.transaction?.getEncoding();
    const { tickMs = 0 } = options;
    // The core takes only integers.
    const period = tickMs % 1 > 0 ? { tickMs: undefined, tickNs: Math.round(tickMs * 1e6) } : {};
    return this.#openHandle("delegate", options, { name, transaction, ...period });
  }

  /** Opens a handle on one of this key's delegations, and fences the slot's previous holder. */
  async attach(nameOrNumber: string | number, options: HandleOptions = {}): Promise<Delegation> {
    return this.#openHandle("attach", options, { delegation: nameOrNumber });
  }

  /** Opens a handle with a token from `issueToken` or `issueObserverToken`. It needs no key. */
  async join(token: string, options: JoinOptions = {}): Promise<Delegation> {
    return this.#openHandle("join", options, { token });
  }

  /** Returns the delegation with this number, or this key's latest with this name. */
  async getDelegation(nameOrNumber: string | number): Promise<DelegationInfo> {
    return this.#call("get_delegation", { delegation: nameOrNumber });
  }

  /** Returns this key's active and resumable delegations. */
  async listDelegations(): Promise<DelegationInfo[]> {
    return this.#call("list_delegations");
  }

  async listLeases(): Promise<readonly LeaseInfo[]> {
    return this.#call("list_leases");
  }

  /** Stores a WebAssembly program on the ledger, unless it is there already. Returns its hash. */
  async deployProgram(module: Uint8Array): Promise<string> {
    return this.#call("deploy_program", { module: toBytes(module) });
  }

  /** Removes a program that no delegation uses, which frees its quota. */
  async removeProgram(hash: string): Promise<void> {
    await this.#call("remove_program", { hash });
  }

  /**
   * Starts the successor of a resumable delegation, optionally with another program or fuel.
   * The name's handles and tokens continue on it.
   */
  async resume(delegation: number, change: ProgramChange = {}): Promise<Assignment> {
    return this.#call("resume", { delegation, ...change });
  }

  /** Refuses every new name of this key's principal with `prefix`, for good, which frees quota. */
  async retireNames(prefix: string): Promise<void> {
    await this.#call("retire_names", { prefix });
  }

  /** Returns a bearer token with which HTTP requests read this key's private records. */
  async issueReaderToken(validityMs?: number): Promise<string> {
    return this.#call("issue_reader_token", { validityMs });
  }

  /** Returns the ID of the principal that has this client's key. */
  async getOwnerId(): Promise<number> {
    return this.#call("get_owner_id");
  }

  async getHeight(): Promise<number> {
    return this.#call("get_height");
  }

  /** Closes every handle and connection. Uncommitted transactions fail with `outcome_unknown`. */
  close(): void {
    if ("removeEventListener" in globalThis) removeEventListener("pagehide", this.#handlePageHide);
    this.#driver.close();
  }

  #call<T>(method: string, input?: object): Promise<T> {
    return this.#driver.call(CLIENT_TARGET, method, input);
  }

  async #openHandle(method: string, options: HandleOptions, target: object): Promise<Delegation> {
    const input = {
      ...options,
      ...target,
      bufferBytes:
        options.bufferBytes && Math.min(Math.ceil(options.bufferBytes), MAX_BUFFER_BYTES),
      packUpdates: true,
      readOnly: options.slot === null,
      transactionOverheadBytes: TRANSACTION_OVERHEAD_BYTES,
    };
    const { id, result } = this.#driver.startCall(CLIENT_TARGET, method, input);
    const handle = new Handle(this.#driver, id);
    this.#driver.listeners.set(id, handle);
    try {
      await result;
      return new Delegation(handle);
    } catch (error) {
      this.#driver.listeners.delete(id);
      throw error;
    }
  }
}

guardMethods(Client.prototype, {
  attach: [1, HANDLE_OPTIONS],
  delegate: [1, DELEGATE_OPTIONS],
  join: [1, JOIN_OPTIONS],
  read: [1, { minHeight: 0 }],
  readRecording: [1, RECORDING_OPTIONS],
  // It takes a whole error.
  resolveTransaction: [0],
  resume: [1, PROGRAM_CHANGE_OPTIONS],
  watch: [0, { prefix: 0, delegation: 0 }],
});
