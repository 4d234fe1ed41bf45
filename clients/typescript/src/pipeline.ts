/** The transactions of one handle that have no outcome yet, and their numbers in its slot. */

import { createDeferred, type Deferred } from "./async.js";
import { RefusedError } from "./errors.js";

/** A checkpoint on the ledger that includes a transaction. */
export interface Committed {
  delegation: number;
  sequence: number;
  height: number;
}

/** A transaction that the executor applied. A revert can still roll it back. */
export interface Applied {
  delegation: number;
  sequence: number;
  /** False if the acknowledgement was lost, so that `sequence` is only an upper bound. */
  isSequenceExact: boolean;
  /** Resolves when the ledger has the transaction, or rejects with `RolledBackError`. */
  committed: Promise<Committed>;
}

export interface Submission {
  operations: Uint8Array;
  hasVersionGuard: boolean;
  /** Set in the transaction that finishes the delegation. */
  result?: Uint8Array;
}

export interface Entry extends Submission {
  applied: Deferred<Applied>;
  committed: Deferred<Committed>;
  /** Whether an executor has acknowledged it, possibly in a delegation that then reverted. */
  wasApplied: boolean;
}

/** What an entry costs against the buffer's limit besides its operations. */
const ENTRY_OVERHEAD_BYTES = 512;

/**
 * `entries` holds the applied transactions, then the sent ones, then the unsent ones. The entry at
 * `index` has the slot number `#baseCount + index + 1`, so removing one renumbers the later ones.
 */
export class Pipeline {
  /** The greatest sequence whose effects the application may have seen. */
  seenSequence = 0;
  /** A checkpoint request follows the entries, as soon as all of them are sent. */
  isCheckpointRequested = false;
  readonly #entries: Entry[] = [];
  #baseCount = 0;
  #appliedCount = 0;
  #sentCount = 0;
  #bufferedBytes = 0;
  /**
   * Limits the unanswered entries. A rejection resends the rest, so it halves the window, which
   * keeps the work linear when every transaction is rejected.
   */
  #window = Infinity;

  constructor(private readonly maxBytes: number) {}

  get appliedCount(): number {
    return this.#appliedCount;
  }

  get hasUnsent(): boolean {
    return this.#sentCount < this.#entries.length;
  }

  /** The applied and the unanswered transactions: those that a checkpoint may include. */
  get sentCount(): number {
    return this.#sentCount;
  }

  get unansweredCount(): number {
    return this.#sentCount - this.#appliedCount;
  }

  /** Whether an acknowledged transaction was lost in a revert, and is not applied again yet. */
  get isReplayPending(): boolean {
    return this.#entries[this.#appliedCount]?.wasApplied ?? false;
  }

  /** The transactions that were acknowledged at some time. They precede all others. */
  listAcknowledged(): Entry[] {
    return this.#entries.filter((entry) => entry.wasApplied);
  }

  addEntry({ operations, hasVersionGuard, result }: Submission): Promise<Applied> {
    if (this.#bufferedBytes >= this.maxBytes) {
      const reason = `the handle's buffer holds ${String(this.#bufferedBytes)} bytes, and bufferBytes is ${String(this.maxBytes)}`;
      throw new RefusedError({ type: "overloaded", value: { reason, retryAfterMs: 400 } });
    }
    const entry = {
      operations,
      hasVersionGuard,
      result,
      applied: createDeferred<Applied>(),
      committed: createDeferred<Committed>(),
      wasApplied: false,
    };
    this.#bufferedBytes += operations.length + ENTRY_OVERHEAD_BYTES;
    // Only a checkpoint empties the buffer.
    this.isCheckpointRequested ||= this.#bufferedBytes > this.maxBytes / 2;
    this.#entries.push(entry);
    return entry.applied.promise;
  }

  replaceOperations(entry: Entry, operations: Uint8Array): void {
    this.#bufferedBytes += operations.length - entry.operations.length;
    entry.operations = operations;
  }

  /** Numbers every entry anew, from `count + 1`, as unsent. */
  startEpoch(count: number): void {
    this.#baseCount = count;
    this.#appliedCount = this.#sentCount = 0;
    this.#window = Infinity;
  }

  /** Marks the unanswered entries as unsent. The caller knows that none of them was applied. */
  rewind(): void {
    this.#sentCount = this.#appliedCount;
  }

  shrinkWindow(): void {
    this.#window = Math.max(1, this.unansweredCount >> 1);
  }

  observeSequence(sequence: number): void {
    this.seenSequence = Math.max(this.seenSequence, sequence);
  }

  sendEntries(send: (entry: Entry, slotNumber: number) => void): void {
    for (
      let entry;
      this.unansweredCount < this.#window && (entry = this.#entries[this.#sentCount]);
    )
      send(entry, this.#baseCount + ++this.#sentCount);
  }

  /** Acknowledges the entries up to `slotNumber`, of which the last has `lastSequence`. */
  markApplied(
    slotNumber: number,
    delegation: number,
    lastSequence: number,
    isSequenceExact: boolean,
  ): void {
    const endIndex = slotNumber - this.#baseCount;
    for (let entry; this.#appliedCount < endIndex && (entry = this.#entries[this.#appliedCount]);) {
      const laterCount = endIndex - ++this.#appliedCount;
      entry.wasApplied = true;
      this.#window++;
      this.observeSequence(lastSequence);
      entry.applied.resolve({
        delegation,
        sequence: lastSequence - laterCount,
        isSequenceExact,
        committed: entry.committed.promise,
      });
    }
  }

  /** Acknowledges the entries that a lost connection applied, and marks the rest as unsent. */
  markReconnected(slotNumber: number, delegation: number, lastSequence: number): void {
    const count = slotNumber - this.#baseCount - this.#appliedCount;
    const isSequenceExact = this.seenSequence + count === lastSequence;
    this.markApplied(slotNumber, delegation, lastSequence, isSequenceExact);
    this.rewind();
  }

  /**
   * Commits the entries up to `slotNumber`, including those whose acknowledgement was lost. After
   * a release, `slotNumber` also counts the transactions of later holders.
   */
  markCommitted(slotNumber: number, checkpoint: Committed): void {
    const count = Math.min(slotNumber - this.#baseCount, this.#sentCount);
    if (count <= 0) return;
    this.markApplied(this.#baseCount + count, checkpoint.delegation, checkpoint.sequence, false);
    for (const entry of this.#removeEntries(0, count)) entry.committed.resolve(checkpoint);
    this.#baseCount += count;
    this.#appliedCount -= count;
    this.#sentCount -= count;
  }

  /** Fails `count` entries after the applied ones. The caller has rewound. */
  rejectUnapplied(error: Error, count = Infinity): void {
    this.#rejectEntries(this.#appliedCount, count, error);
  }

  /** Fails the unsent entries, except those that await their replay and so need a rollback. */
  rejectUnsent(error: Error): void {
    let start = this.#sentCount;
    while (this.#entries[start]?.wasApplied) start++;
    this.#rejectEntries(start, Infinity, error);
  }

  #rejectEntries(start: number, count: number, error: Error): void {
    for (const entry of this.#removeEntries(start, count)) {
      entry.applied.reject(error);
      entry.committed.reject(error);
    }
  }

  #removeEntries(start: number, count: number): Entry[] {
    const removed = this.#entries.splice(start, count);
    for (const entry of removed)
      this.#bufferedBytes -= entry.operations.length + ENTRY_OVERHEAD_BYTES;
    return removed;
  }
}
