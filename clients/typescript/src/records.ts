/** Record values, as the ledger and executors return them. */

import { createInvalidError } from "./errors.js";
import { decodeText } from "./text.js";

interface TableFields {
  keys: readonly string[];
  values: readonly (Uint8Array | null)[];
  versions: readonly (string | null)[];
}

/** Why the ledger holds a record's credit. */
export interface CreditHold {
  reason: "locked" | "resumable" | "joining" | "too_short" | "overflow" | "queued";
  /** The delegation that the credit waits for, with the first three reasons. */
  delegation: number | null;
  /** The height at which it times out (`locked`) or is abandoned (`resumable`). */
  untilHeight: number | null;
}

export interface RecordsFields extends TableFields {
  height: number;
  delegations: readonly ({ number: number; sequence: number } | null)[];
  private: readonly boolean[];
  heldCredits: readonly bigint[];
  heldCreditExcesses: readonly (Uint8Array | null)[];
  creditHolds: readonly (CreditHold | null)[];
}

export interface StateFields extends TableFields {
  delegation: number;
  sequence: number;
  prefixes: readonly string[];
}

/** Successive states share their array of keys, and so one index. */
const keyIndexes = new WeakMap<readonly string[], Map<string, number>>();

/** Values and versions by key. Both are null for an absent record. */
abstract class RecordTable {
  readonly keys: readonly string[];
  readonly values: readonly (Uint8Array | null)[];
  protected readonly versions: readonly (string | null)[];

  constructor({ keys, values, versions }: TableFields) {
    this.keys = keys;
    this.values = values;
    this.versions = versions;
  }

  /** Throws if `key` is not one of `keys`. */
  getIndex(key: string): number {
    const index = this.findIndex(key);
    if (index === undefined)
      throw createInvalidError(`key ${JSON.stringify(key)} is not one of these records' keys`);
    return index;
  }

  findIndex(key: string): number | undefined {
    let indexes = keyIndexes.get(this.keys);
    if (!indexes) {
      indexes = new Map(this.keys.map((candidate, index) => [candidate, index]));
      keyIndexes.set(this.keys, indexes);
    }
    return indexes.get(key);
  }

  getValue(key: string): Uint8Array | null {
    return this.values[this.getIndex(key)] ?? null;
  }

  getText(key: string): string | null {
    const value = this.getValue(key);
    return value && decodeText(value);
  }

  /** Returns the unsigned 64-bit integer at `offset`, or 0 for an absent record. */
  getInteger(key: string, offset = 0): bigint {
    const value = this.getValue(key);
    if (!value) return 0n;
    return new DataView(value.buffer, value.byteOffset, value.length).getBigUint64(offset, true);
  }

  getVersion(key: string): string | null {
    return this.getValue(key) && (this.versions[this.getIndex(key)] ?? null);
  }
}

/** Ledger records at one height. */
export class Records extends RecordTable {
  readonly height: number;
  readonly #delegations: RecordsFields["delegations"];
  readonly #private: RecordsFields["private"];
  readonly #heldCredits: readonly bigint[];
  readonly #creditHolds: RecordsFields["creditHolds"];

  constructor(fields: RecordsFields) {
    super(fields);
    this.height = fields.height;
    this.#delegations = fields.delegations;
    this.#private = fields.private;
    this.#heldCredits = fields.heldCredits.map(
      (amount, index) =>
        amount +
        (fields.heldCreditExcesses[index]?.reduceRight(
          (high, byte) => (high << 8n) + BigInt(byte),
          0n,
        ) ?? 0n),
    );
    this.#creditHolds = fields.creditHolds;
  }

  /** Returns whether the ledger withheld the record from this client. Its value is then null. */
  isPrivate(key: string): boolean {
    return this.#private[this.getIndex(key)] ?? false;
  }

  /** Throws for a private record, which is not known to be 0. */
  override getInteger(key: string, offset = 0): bigint {
    if (this.isPrivate(key)) throw createInvalidError(`key ${JSON.stringify(key)} is private`);
    return super.getInteger(key, offset);
  }

  /** Returns the sum of the credits that the ledger holds for `key`. */
  getHeldCredit(key: string): bigint {
    return this.#heldCredits[this.getIndex(key)] ?? 0n;
  }

  /** Returns why the ledger holds a credit for `key`, if it holds one. */
  getCreditHold(key: string): CreditHold | null {
    return this.#creditHolds[this.getIndex(key)] ?? null;
  }

  /** Returns the active delegation that locks `key`, and the sequence of its last checkpoint. */
  getDelegation(key: string): { number: number; sequence: number } | null {
    return this.#delegations[this.getIndex(key)] ?? null;
  }
}

/** The records that one update changed, with their new values. */
export interface Changes {
  /** Present in a recording, which continues across delegations. */
  delegation?: number;
  sequence: number;
  /** The version that all of them have now. */
  version: string;
  /** For each written record of the new state: its index in 2 bytes, a length in 4, and the value. */
  changes: Uint8Array;
  /** Those of the new state, and those that changed. Both are null unless keys entered or left. */
  keys: readonly string[] | null;
  changedKeys: readonly string[] | null;
}

/** All records of a delegation at one sequence. A ledger checkpoint has no versions. */
export class State extends RecordTable {
  readonly delegation: number;
  readonly sequence: number;
  /** The prefixes that the delegation owns. `keys` has only the present records under them. */
  readonly prefixes: readonly string[];

  constructor(fields: StateFields) {
    super(fields);
    this.delegation = fields.delegation;
    this.sequence = fields.sequence;
    this.prefixes = fields.prefixes;
  }

  override getValue(key: string): Uint8Array | null {
    const isOwned = this.prefixes.some((prefix) => key.startsWith(prefix));
    return isOwned && this.findIndex(key) === undefined ? null : super.getValue(key);
  }

  /** Returns the next state and the keys that changed. This state stays as it is. */
  applyChanges(update: Changes): [State, readonly string[]] {
    const { delegation = this.delegation, sequence, version, changes } = update;
    const keys = update.keys ?? this.keys;
    const copyColumn = <T>(column: readonly (T | null)[]): (T | null)[] =>
      update.keys?.map((key) => column[this.findIndex(key) ?? -1] ?? null) ?? column.slice();
    const [values, versions] = [copyColumn(this.values), copyColumn(this.versions)];
    const [view, writtenKeys] = [new DataView(changes.buffer), new Array<string>()];
    for (let offset = 0; offset < changes.length;) {
      const index = view.getUint16(offset, true);
      const length = view.getInt32(offset + 2, true);
      offset += 6;
      // Applications pass a value's `buffer` to other views, so each value has its own.
      values[index] = length < 0 ? null : changes.slice(offset, (offset += length));
      versions[index] = length < 0 ? null : version;
      writtenKeys.push(keys[index] as string);
    }
    const { prefixes } = this;
    const next = new State({ delegation, prefixes, sequence, keys, values, versions });
    return [next, update.changedKeys ?? writtenKeys];
  }
}
