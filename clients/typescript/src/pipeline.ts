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

export interface Entry {
  operations: Uint8Array;
  /** Set in the transaction that finishes the delegation. */
  result?: Uint8Array;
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
  readonly #entries: Entry[] = [];
  #baseCount = 0;
  #appliedCount = 0;
  #sentCount = 0;
  #bufferedBytes = 0;

  constructor(private readonly maxBytes: number) {}

  get length(): number {
    return this.#entries.length;
  }

  /** The applied and the unanswered transactions: those that a checkpoint may include. */
  get sentCount(): number {
    return this.#sentCount;
  }

  get unansweredCount(): number {
    return this.#sentCount - this.#appliedCount;
  }

  get firstUnapplied(): Entry | undefined {
    return this.#entries[this.#appliedCount];
  }

  /** The transactions that were acknowledged at some time. They precede all others. */
  get acknowledgedCount(): number {
    return this.#entries.findLastIndex((entry) => entry.wasApplied) + 1;
  }

  addEntry(operations: Uint8Array, result?: Uint8Array): Promise<Applied> {
    if (this.#bufferedBytes >= this.maxBytes) {
      const reason = `the handle's buffer holds ${String(this.#bufferedBytes)} bytes, and bufferBytes is ${String(this.maxBytes)}`;
      throw new RefusedError({ type: "overloaded", value: { reason, retryAfterMs: 400 } });
    }
    const entry = {
      operations,
      result,
      applied: createDeferred<Applied>(),
      committed: createDeferred<Committed>(),
      wasApplied: false,
    };
    this.#bufferedBytes += operations.length + ENTRY_OVERHEAD_BYTES;
    this.#entries.push(entry);
    return entry.applied.promise;
  }

  /** Numbers every entry anew, from `count + 1`, as unsent. */
  startEpoch(count: number): void {
    this.#baseCount = count;
    this.#appliedCount = this.#sentCount = 0;
  }

  /** Marks the unanswered entries as unsent. The caller knows that none of them was applied. */
  rewind(): void {
    this.#sentCount = this.#appliedCount;
  }

  sendEntries(send: (entry: Entry, slotNumber: number) => void): void {
    for (let entry; (entry = this.#entries[this.#sentCount]);)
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
    for (let entry; this.#appliedCount < endIndex && (entry = this.firstUnapplied);) {
      const laterCount = endIndex - ++this.#appliedCount;
      entry.wasApplied = true;
      entry.applied.resolve({
        delegation,
        sequence: lastSequence - laterCount,
        isSequenceExact,
        committed: entry.committed.promise,
      });
    }
  }

  /** Commits the entries up to `slotNumber`, including those whose acknowledgement was lost. */
  markCommitted(slotNumber: number, checkpoint: Committed): void {
    const count = slotNumber - this.#baseCount;
    if (count <= 0) return;
    this.markApplied(slotNumber, checkpoint.delegation, checkpoint.sequence, false);
    for (const entry of this.#removeEntries(0, count)) entry.committed.resolve(checkpoint);
    this.#baseCount += count;
    this.#appliedCount -= count;
    this.#sentCount -= count;
  }

  /** Fails `count` entries after the applied ones. The caller has rewound. */
  rejectUnapplied(error: Error, count = Infinity): void {
    this.#rejectEntries(this.#appliedCount, count, error);
  }

  rejectUnsent(error: Error): void {
    this.#rejectEntries(this.#sentCount, Infinity, error);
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
