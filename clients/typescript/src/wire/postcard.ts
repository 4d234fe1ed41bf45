/** The postcard encoding, as codecs from which the schema and its types are composed. */

const textEncoder = new TextEncoder();
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export function encodeText(text: string): Uint8Array {
  return textEncoder.encode(text);
}

export function decodeText(encoding: Uint8Array): string {
  return textDecoder.decode(encoding);
}

const SLAB_BYTES = 32 * 1024;
let slab = new Uint8Array(0);
let slabOffset = 0;

/** Small arrays share a buffer: the collector's pauses grow with the number of buffers. */
function allocateBytes(length: number): Uint8Array<ArrayBuffer> {
  if (length > SLAB_BYTES / 4) return new Uint8Array(length);
  if (slabOffset + length > slab.length) [slab, slabOffset] = [new Uint8Array(SLAB_BYTES), 0];
  return slab.subarray(slabOffset, (slabOffset += length));
}

export class Writer {
  #buffer: Uint8Array<ArrayBuffer>;
  length = 0;

  constructor(capacity = 64) {
    this.#buffer = allocateBytes(capacity);
  }

  writeByte(value: number): void {
    this.#reserve(1);
    this.#buffer[this.length++] = value;
  }

  writeRaw(value: Uint8Array): void {
    this.#reserve(value.length);
    this.#buffer.set(value, this.length);
    this.length += value.length;
  }

  /** Copies bytewise: for the short ranges between record indexes, a view costs more. */
  copyRange(source: Writer, start: number, end: number): void {
    this.#reserve(end - start);
    const [input, output, shift] = [source.#buffer, this.#buffer, this.length - start];
    for (let offset = start; offset < end; offset++)
      output[offset + shift] = input[offset] as number;
    this.length += end - start;
  }

  /** Returns a copy of what was written, and starts over. */
  takeBytes(): Uint8Array<ArrayBuffer> {
    const written = allocateBytes(this.length);
    written.set(this.#buffer.subarray(0, this.length));
    this.length = 0;
    return written;
  }

  #reserve(byteCount: number): void {
    if (this.length + byteCount <= this.#buffer.length) return;
    const grown = new Uint8Array(2 * (this.length + byteCount));
    grown.set(this.#buffer);
    this.#buffer = grown;
  }
}

export class Reader {
  #offset = 0;

  constructor(private readonly input: Uint8Array) {}

  get isAtEnd(): boolean {
    return this.#offset === this.input.length;
  }

  readByte(): number {
    const value = this.input[this.#offset++];
    if (value === undefined) throw new RangeError("the message is truncated");
    return value;
  }

  /** Returns a copy, so that a value neither keeps its message alive nor aliases it. */
  readRaw(byteCount: number): Uint8Array {
    if (this.#offset + byteCount > this.input.length)
      throw new RangeError("the message is truncated");
    return new Uint8Array(this.input.subarray(this.#offset, (this.#offset += byteCount)));
  }
}

export interface Codec<T> {
  write(writer: Writer, value: T): void;
  read(reader: Reader): T;
}

export type Infer<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type Variant<F extends Fields> = { [K in keyof F]: { type: K; value: Infer<F[K]> } }[keyof F];

export function encodeValue<T>(codec: Codec<T>, value: T): Uint8Array<ArrayBuffer> {
  const writer = new Writer();
  codec.write(writer, value);
  return writer.takeBytes();
}

export function* decodeValues<T>(codec: Codec<T>, input: Uint8Array): Generator<T> {
  const reader = new Reader(input);
  while (!reader.isAtEnd) yield codec.read(reader);
}

function checkRange(value: number, max: number): void {
  if (Number.isInteger(value) && value >= 0 && value <= max) return;
  throw new RangeError(`${String(value)} is not an integer from 0 to ${String(max)}`);
}

export const unit: Codec<null> = { write: () => undefined, read: () => null };

export const byte: Codec<number> = {
  write(writer, value) {
    checkRange(value, 0xff);
    writer.writeByte(value);
  },
  read: (reader) => reader.readByte(),
};

/** A varint for counters and heights, which stay below 2^53. */
export const uint: Codec<number> = {
  write(writer, value) {
    checkRange(value, Number.MAX_SAFE_INTEGER);
    for (; value >= 0x80; value = Math.floor(value / 0x80)) writer.writeByte((value % 0x80) | 0x80);
    writer.writeByte(value);
  },
  read(reader) {
    for (let value = 0, scale = 1; ; scale *= 0x80) {
      const next = reader.readByte();
      value += (next & 0x7f) * scale;
      if (next < 0x80) return value;
    }
  },
};

export const uint32: Codec<number> = {
  ...uint,
  write(writer, value) {
    checkRange(value, 0xffff_ffff);
    uint.write(writer, value);
  },
};

/** A varint that uses all 64 bits. */
export const uint64: Codec<bigint> = {
  write(writer, value) {
    if (BigInt.asUintN(64, value) !== value)
      throw new RangeError(`${String(value)} does not fit in 64 unsigned bits`);
    for (; value >= 0x80n; value >>= 7n) writer.writeByte(Number(value & 0x7fn) | 0x80);
    writer.writeByte(Number(value));
  },
  read(reader) {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const next = reader.readByte();
      value |= BigInt(next & 0x7f) << shift;
      if (next < 0x80) return value;
    }
  },
};

export function convert<S, T>(
  codec: Codec<S>,
  decode: (stored: S) => T,
  encode: (value: T) => S,
): Codec<T> {
  return {
    write(writer, value) {
      codec.write(writer, encode(value));
    },
    read: (reader) => decode(codec.read(reader)),
  };
}

export const int64 = convert(
  uint64,
  (zigzag) => (zigzag >> 1n) ^ -(zigzag & 1n),
  (value: bigint) => (value < 0n ? -2n * value - 1n : 2n * value),
);

export const bool = convert<number, boolean>(byte, Boolean, Number);

export const bytes: Codec<Uint8Array> = {
  write(writer, value) {
    uint.write(writer, value.length);
    writer.writeRaw(value);
  },
  read: (reader) => reader.readRaw(uint.read(reader)),
};

export const text = convert(bytes, decodeText, encodeText);

export function fixedBytes(length: number): Codec<Uint8Array> {
  return {
    write(writer, value) {
      if (value.length !== length)
        throw new RangeError(`expected ${String(length)} bytes, not ${String(value.length)}`);
      writer.writeRaw(value);
    },
    read: (reader) => reader.readRaw(length),
  };
}

export function option<T>(codec: Codec<T>): Codec<T | null> {
  return {
    write(writer, value) {
      bool.write(writer, value !== null);
      if (value !== null) codec.write(writer, value);
    },
    read: (reader) => (bool.read(reader) ? codec.read(reader) : null),
  };
}

export function list<T>(codec: Codec<T>): Codec<readonly T[]> {
  return {
    write(writer, values) {
      uint.write(writer, values.length);
      for (const value of values) codec.write(writer, value);
    },
    read(reader) {
      const values: T[] = [];
      for (let remaining = uint.read(reader); remaining > 0; remaining--)
        values.push(codec.read(reader));
      return values;
    },
  };
}

/** The order of `fields` is the order on the wire. */
export function struct<F extends Fields>(fields: F): Codec<{ [K in keyof F]: Infer<F[K]> }> {
  const entries = Object.entries(fields);
  return {
    write(writer, value) {
      for (const [name, codec] of entries) codec.write(writer, value[name]);
    },
    read(reader) {
      const value: Record<string, unknown> = {};
      for (const [name, codec] of entries) value[name] = codec.read(reader);
      return value as { [K in keyof F]: Infer<F[K]> };
    },
  };
}

/** A variant's position in `cases` is its discriminant. */
export function variants<F extends Fields>(cases: F): Codec<Variant<F>> {
  const types = Object.keys(cases);
  return {
    write(writer, { type, value }) {
      uint.write(writer, types.indexOf(type as string));
      (cases[type] as Codec<unknown>).write(writer, value);
    },
    read(reader) {
      const discriminant = uint.read(reader);
      const type = types[discriminant];
      if (type === undefined) throw new RangeError(`variant ${String(discriminant)} is unknown`);
      return { type, value: cases[type]?.read(reader) } as Variant<F>;
    },
  };
}

/** Variants without fields, as their names. */
export function names<const N extends string>(...cases: N[]): Codec<N> {
  const codec = variants(Object.fromEntries(cases.map((name) => [name, unit])));
  return convert(
    codec,
    ({ type }) => type as N,
    (type) => ({ type, value: null }),
  );
}

/** A variant that only executors exchange. It keeps the later discriminants in position. */
export const unused: Codec<never> = {
  write() {
    throw new RangeError("a client does not send this variant");
  },
  read() {
    throw new RangeError("a client does not receive this variant");
  },
};
