/** The builder of atomic transactions, for the ledger and for executors alike. */

import { createInvalidError } from "./errors.js";
import { checkLimit, MAX_OPERATION_BYTES } from "./limits.js";
import type { Records, State } from "./records.js";
import { bytes, encodeText, int64, uint32, uint64, Writer } from "./wire/postcard.js";
import { OPERATION_TYPES, version, type Operation } from "./wire/types.js";

/** Text is stored as UTF-8. */
export type Value = Uint8Array | string;
export type IndexResolver = (key: string) => number;

/** Holds a typical tick, so that building one allocates once. */
const FIELD_CAPACITY = 1024;
const sharedWriter = new Writer();

export function toBytes(value: Value): Uint8Array {
  if (typeof value === "string") return encodeText(value);
  if (value instanceof Uint8Array) return value;
  throw createInvalidError("a value must be a string or a Uint8Array");
}

function toInteger(value: bigint | number): bigint {
  if (typeof value === "bigint" || Number.isSafeInteger(value)) return BigInt(value);
  throw createInvalidError(
    `${String(value)} is not a safe integer; pass a bigint for a large amount`,
  );
}

/** Integers are unsigned, 64 bits wide and little-endian. An absent record counts as 0. */
export class Transaction {
  /** The encoded operations without their record indexes, which depend on the delegation. */
  readonly #fields = new Writer(FIELD_CAPACITY);
  /** Each key that an operation names, and the offset in `#fields` at which its index belongs. */
  readonly #keys: string[] = [];
  readonly #keyOffsets: number[] = [];
  /** Stays set if an operation's arguments were refused, so that half of it is never sent. */
  #isIncomplete = false;
  #hasVersionGuard = false;

  get hasVersionGuard(): boolean {
    return this.#hasVersionGuard;
  }

  put(key: string, value: Value): this {
    bytes.write(this.#beginOperation("put", key), toBytes(value));
    return this.#endOperation();
  }

  /** Overwrites bytes inside an existing record. */
  patch(key: string, offset: number, value: Value): this {
    uint32.write(this.#beginOperation("patch", key), offset);
    bytes.write(this.#fields, toBytes(value));
    return this.#endOperation();
  }

  delete(key: string): this {
    this.#beginOperation("delete", key);
    return this.#endOperation();
  }

  /** Fails the transaction if the result is negative or overflows. */
  add(key: string, delta: bigint | number, offset = 0): this {
    uint32.write(this.#beginOperation("add", key), offset);
    int64.write(this.#fields, toInteger(delta));
    return this.#endOperation();
  }

  /** Fails the transaction if `source` has less than `amount`. */
  transfer(
    source: string,
    target: string,
    amount: bigint | number,
    { sourceOffset = 0, targetOffset = 0 } = {},
  ): this {
    uint32.write(this.#beginOperation("transfer", source), sourceOffset);
    this.#addKey(target);
    uint32.write(this.#fields, targetOffset);
    uint64.write(this.#fields, toInteger(amount));
    return this.#endOperation();
  }

  expectValue(key: string, value: Value): this {
    bytes.write(this.#beginOperation("expectValue", key), toBytes(value));
    return this.#endOperation();
  }

  expectVersion(key: string, expected: string): this {
    this.#hasVersionGuard = true;
    version.write(this.#beginOperation("expectVersion", key), expected);
    return this.#endOperation();
  }

  expectAbsent(key: string): this {
    this.#beginOperation("expectAbsent", key);
    return this.#endOperation();
  }

  /**
   * Guards on the version or the absence of each of `keys`, as `records` has it. The state of a
   * rollback has no versions, so its guards are on the values.
   */
  expectUnchanged(records: Records | State, keys = records.keys): this {
    for (const key of keys) {
      const [value, currentVersion] = [records.getValue(key), records.getVersion(key)];
      if (value === null) this.expectAbsent(key);
      else if (currentVersion === null) this.expectValue(key, value);
      else this.expectVersion(key, currentVersion);
    }
    return this;
  }

  encodeOperations(getIndex: IndexResolver): Uint8Array {
    sharedWriter.length = 0;
    this.#checkComplete();
    let start = 0;
    this.#keyOffsets.forEach((end, index) => {
      sharedWriter.copyRange(this.#fields, start, end);
      uint32.write(sharedWriter, getIndex(this.#keys[index] as string));
      start = end;
    });
    sharedWriter.copyRange(this.#fields, start, this.#fields.length);
    checkLimit("the operations' size in bytes", sharedWriter.length, MAX_OPERATION_BYTES);
    return sharedWriter.takeBytes();
  }

  /** Encodes the operations against the list of the keys that they name. */
  encodeWithKeys(): { keys: string[]; operations: Uint8Array } {
    const indexes = new Map<string, number>();
    const operations = this.encodeOperations((key) => {
      const index = indexes.get(key) ?? indexes.size;
      indexes.set(key, index);
      return index;
    });
    return { keys: [...indexes.keys()], operations };
  }

  #beginOperation(type: Operation["type"], key: string): Writer {
    this.#checkComplete();
    this.#isIncomplete = true;
    this.#fields.writeByte(OPERATION_TYPES.indexOf(type));
    this.#addKey(key);
    return this.#fields;
  }

  #addKey(key: string): void {
    this.#keys.push(key);
    this.#keyOffsets.push(this.#fields.length);
  }

  #endOperation(): this {
    this.#isIncomplete = false;
    return this;
  }

  #checkComplete(): void {
    if (this.#isIncomplete)
      throw createInvalidError("an earlier operation of this transaction was invalid");
  }
}
