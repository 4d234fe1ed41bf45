/** The builder of atomic transactions, for the ledger and for executors alike. */

import { createInvalidError } from "./errors.js";
import { checkOptions } from "./option-checks.js";
import type { Records, State } from "./records.js";
import { encodeText, isBytes, isValidUnicode } from "./text.js";

/** Text is stored as UTF-8. */
export type Value = Uint8Array | string;

/** `LeaseholdOperationKind`. */
const enum OperationKind {
  Patch,
  Put,
  Delete,
  Add,
  Transfer,
  ExpectValue,
  ExpectVersion,
  ExpectAbsent,
  Credit,
  Release,
  Call = 0x7e,
}

/** The kind, the offset, the value's length and the key's length. */
const HEADER_BYTES = 13;
/** Holds a typical tick, so that building one allocates once. */
const INITIAL_CAPACITY = 2048;
const SLAB_BYTES = 64 * 1024;
const NO_BYTES = new Uint8Array(0);
const OFFSET_NAMES = { sourceOffset: 0, targetOffset: 0 };

let slab = NO_BYTES;
let slabOffset = 0;

/** Small arrays share a buffer: the collector's pauses grow with the number of buffers. */
function allocateBytes(length: number): Uint8Array {
  if (length > SLAB_BYTES / 4) return new Uint8Array(length);
  if (slabOffset + length > slab.length) [slab, slabOffset] = [new Uint8Array(SLAB_BYTES), 0];
  return slab.subarray(slabOffset, (slabOffset += length));
}

function writeUint32(bytes: Uint8Array, offset: number, value: number): void {
  bytes[offset] = value;
  bytes[offset + 1] = value >>> 8;
  bytes[offset + 2] = value >>> 16;
  bytes[offset + 3] = value >>> 24;
}

export function toBytes(value: Value): Uint8Array {
  if (typeof value === "string") return encodeText(value);
  if (isBytes(value)) return value;
  throw createInvalidError("a value must be a string or a Uint8Array");
}

function checkOffset(offset: number): number {
  if (offset >>> 0 === offset) return offset;
  throw new RangeError(`${String(offset)} is not an integer from 0 to 4294967295`);
}

function encodeKey(key: string): Uint8Array {
  if (typeof key === "string" && isValidUnicode(key)) return encodeText(key);
  throw createInvalidError(`key ${JSON.stringify(key)} is not valid Unicode`);
}

/** Returns `value` in 8 little-endian bytes, followed by `extraBytes` zeros. */
function encodeInteger(value: bigint | number, isSigned: boolean, extraBytes = 0): Uint8Array {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw createInvalidError(
      `${String(value)} is not a safe integer; pass a bigint for a large amount`,
    );
  }
  const integer = BigInt(value);
  if ((isSigned ? BigInt.asIntN(64, integer) : BigInt.asUintN(64, integer)) !== integer)
    throw new RangeError(`${String(value)} does not fit in 64 ${isSigned ? "" : "un"}signed bits`);
  const bytes = new Uint8Array(8 + extraBytes);
  writeUint32(bytes, 0, Number(BigInt.asUintN(32, integer)));
  writeUint32(bytes, 4, Number(BigInt.asUintN(32, integer >> 32n)));
  return bytes;
}

/** Integers are unsigned, 64 bits wide and little-endian. An absent record counts as 0. */
export class Transaction {
  /** The operations, in the encoding that `leasehold_submit` takes. */
  #bytes = allocateBytes(INITIAL_CAPACITY);
  #length = 0;
  /** Stays set if an operation's arguments were refused, so that the rest is never sent without it. */
  #isIncomplete = false;

  /** An input for the delegation's program. It takes no other operation. */
  static call(input: Value): Transaction {
    return new Transaction().#append(OperationKind.Call, "", 0, toBytes(input));
  }

  put(key: string, value: Value): this {
    return this.#beginOperation().#append(OperationKind.Put, key, 0, toBytes(value));
  }

  /** Overwrites bytes inside an existing record. */
  patch(key: string, offset: number, value: Value): this {
    return this.#beginOperation().#append(OperationKind.Patch, key, offset, toBytes(value));
  }

  delete(key: string): this {
    return this.#beginOperation().#append(OperationKind.Delete, key, 0, NO_BYTES);
  }

  /** Fails the transaction if the result is negative or overflows. */
  add(key: string, delta: bigint | number, offset = 0): this {
    return this.#beginOperation().#append(
      OperationKind.Add,
      key,
      offset,
      encodeInteger(delta, true),
    );
  }

  /** Fails the transaction if `source` has less than `amount`. */
  transfer(
    source: string,
    target: string,
    amount: bigint | number,
    offsets: { sourceOffset?: number | undefined; targetOffset?: number | undefined } = {},
  ): this {
    this.#beginOperation();
    // `add` takes its offset as a number in this position.
    if (typeof offsets !== "object") throw createInvalidError("offsets must be an object");
    const { sourceOffset = 0, targetOffset = 0 } = checkOptions(offsets, OFFSET_NAMES, "transfer");
    const targetKey = encodeKey(target);
    const value = encodeInteger(amount, false, 4 + targetKey.length);
    writeUint32(value, 8, checkOffset(targetOffset));
    value.set(targetKey, 12);
    return this.#append(OperationKind.Transfer, source, sourceOffset, value);
  }

  /**
   * Moves `amount` to a record that may be locked or outside the delegation: the ledger holds the
   * credit until `target` is free. On an executor, only the owner's finish may have one.
   */
  credit(source: string, target: string, amount: bigint | number): this {
    this.#beginOperation();
    const targetKey = encodeKey(target);
    const value = encodeInteger(amount, false, targetKey.length);
    value.set(targetKey, 8);
    return this.#append(OperationKind.Credit, source, 0, value);
  }

  /** Takes `key` out of the delegation after the last operation. The commit unlocks it. */
  release(key: string): this {
    return this.#beginOperation().#append(OperationKind.Release, key, 0, NO_BYTES);
  }

  expectValue(key: string, value: Value): this {
    return this.#beginOperation().#append(OperationKind.ExpectValue, key, 0, toBytes(value));
  }

  expectVersion(key: string, expected: string): this {
    return this.#beginOperation().#append(OperationKind.ExpectVersion, key, 0, toBytes(expected));
  }

  expectAbsent(key: string): this {
    return this.#beginOperation().#append(OperationKind.ExpectAbsent, key, 0, NO_BYTES);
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

  /** Returns a view of the operations so far. */
  getEncoding(): Uint8Array {
    this.#checkComplete();
    return this.#bytes.subarray(0, this.#length);
  }

  #checkComplete(): void {
    if (this.#isIncomplete)
      throw createInvalidError("an earlier operation of this transaction was invalid");
  }

  #beginOperation(): this {
    this.#checkComplete();
    this.#isIncomplete = true;
    return this;
  }

  #append(kind: OperationKind, key: string, offset: number, value: Uint8Array): this {
    const start = this.#length;
    const keyStart = start + HEADER_BYTES + value.length;
    // A UTF-16 code unit takes at most 3 bytes.
    const maxEnd = keyStart + 3 * key.length;
    if (maxEnd > this.#bytes.length) {
      const grown = allocateBytes(2 * maxEnd);
      grown.set(this.#bytes);
      this.#bytes = grown;
    }
    const bytes = this.#bytes;
    const keyLength = writeKey(bytes, keyStart, key);
    bytes[start] = kind;
    writeUint32(bytes, start + 1, checkOffset(offset));
    writeUint32(bytes, start + 5, value.length);
    writeUint32(bytes, start + 9, keyLength);
    bytes.set(value, start + HEADER_BYTES);
    this.#length = keyStart + keyLength;
    this.#isIncomplete = false;
    return this;
  }
}

/** Returns the number of bytes. For a short ASCII key, a loop is faster than `TextEncoder`. */
function writeKey(bytes: Uint8Array, offset: number, key: string): number {
  let codeUnion = 0;
  for (let index = 0; index < key.length; index++) {
    const code = key.charCodeAt(index);
    bytes[offset + index] = code;
    codeUnion |= code;
  }
  if (codeUnion < 0x80 && key.length > 0) return key.length;
  const encoding = encodeKey(key);
  bytes.set(encoding, offset);
  return encoding.length;
}
