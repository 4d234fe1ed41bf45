/** Record values, as the ledger and executors return them. */

import { createInvalidError } from "./errors.js";
import type { WireRecords } from "./wire/ledger.js";
import { decodeText, decodeValues } from "./wire/postcard.js";
import { operation } from "./wire/types.js";

const INTEGER_BYTES = 8;

function toView(value: Uint8Array): DataView {
  return new DataView(value.buffer, value.byteOffset, value.length);
}

/** Values and versions by key. Both are null for an absent record. */
abstract class RecordTable {
  #indexes?: Map<string, number>;

  constructor(
    readonly keys: readonly string[],
    readonly values: readonly (Uint8Array | null)[],
    protected readonly versions: readonly (string | null)[],
  ) {}

  /** Throws if `key` is not one of `keys`. */
  getIndex(key: string): number {
    this.#indexes ??= new Map(this.keys.map((candidate, index) => [candidate, index]));
    const index = this.#indexes.get(key);
    if (index === undefined)
      throw createInvalidError(`key ${JSON.stringify(key)} is not one of these records' keys`);
    return index;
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
    return value ? toView(value).getBigUint64(offset, true) : 0n;
  }

  getVersion(key: string): string | null {
    return this.getValue(key) && (this.versions[this.getIndex(key)] ?? null);
  }
}

/** Ledger records at one height. */
export class Records extends RecordTable {
  readonly #metadata: WireRecords["metadata"];

  constructor(
    readonly height: number,
    keys: readonly string[],
    { values, metadata }: WireRecords,
  ) {
    super(
      keys,
      values,
      metadata.map(({ version }) => version),
    );
    this.#metadata = metadata;
  }

  /** Returns the active delegation that locks `key`, and the sequence of its last checkpoint. */
  getDelegation(key: string): { number: number; sequence: number } | null {
    return this.#metadata[this.getIndex(key)]?.delegation ?? null;
  }
}

/** All records of a delegation at one sequence. A ledger checkpoint has no versions. */
export class State extends RecordTable {
  constructor(
    readonly delegation: number,
    readonly sequence: number,
    keys: readonly string[],
    values: readonly (Uint8Array | null)[],
    versions: readonly (string | null)[] = [],
  ) {
    super(keys, values, versions);
  }

  /** Returns the state after a transaction whose guards and limits the executor has checked. */
  applyUpdate(sequence: number, operations: Uint8Array): State {
    const values = [...this.values];
    const versions = [...this.versions];
    const setValue = (record: number, value: Uint8Array | null): void => {
      values[record] = value;
      versions[record] = `d${String(this.delegation)}.${String(sequence)}`;
    };
    const copyValue = (record: number): Uint8Array => {
      const copy = values[record]?.slice() ?? new Uint8Array(INTEGER_BYTES);
      setValue(record, copy);
      return copy;
    };
    const addInteger = (record: number, offset: number, delta: bigint): void => {
      const view = toView(copyValue(record));
      view.setBigUint64(offset, view.getBigUint64(offset, true) + delta, true);
    };
    for (const { type, value } of decodeValues(operation, operations)) {
      if (type === "patch") copyValue(value.record).set(value.bytes, value.offset);
      else if (type === "put") setValue(value.record, value.bytes);
      else if (type === "delete") setValue(value.record, null);
      else if (type === "add") addInteger(value.record, value.offset, value.delta);
      else if (type === "transfer") {
        addInteger(value.record, value.offset, -value.amount);
        addInteger(value.target, value.targetOffset, value.amount);
      }
    }
    return new State(this.delegation, sequence, this.keys, values, versions);
  }
}
