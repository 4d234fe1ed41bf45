/**
 * The WebAssembly module as text that gzip and brotli compress well. Any bytes round-trip.
 *
 * The operands of frequent instructions move to streams of their own, which makes the remaining
 * instruction sequences repeat more often. A memory access's alignment is omitted if it is the
 * natural one. The 90 most frequent bytes then take one ASCII character
 * and the others two, since base64 would hide most repetitions. The data section is mostly
 * messages, so it stays text. All of it is ASCII: a page may have any character set, and minifiers
 * replace escapes with the characters.
 */

const FIRST_CODE = "#".charCodeAt(0);
const CODE_COUNT = 92;
/** The two remaining codes each begin a pair. */
const SINGLE_COUNT = 90;
const HEADER_BYTES = 8;
const CODE_SECTION_ID = 10;
const DATA_SECTION_ID = 11;
const FIRST_LOAD_OPCODE = 0x28;
const FIRST_STORE_OPCODE = 0x36;
/** For each load and store, from `FIRST_LOAD_OPCODE` on. */
const NATURAL_ALIGNMENTS = [2, 3, 2, 3, 0, 0, 1, 1, 0, 0, 1, 1, 2, 2, 2, 3, 2, 3, 0, 1, 0, 1, 2];
/** Precedes any other alignment. */
const ALIGNMENT_ESCAPE = "!";
/** Replaces the length before a function, which does not compress. */
const FUNCTION_END = " ";

/** What the next byte is taken to be. From `Alignment` on, it is in the stream of the opcodes. */
const enum Position {
  Opcode,
  Label,
  ConditionalLabel,
  Local,
  AssignedLocal,
  LoadOffset,
  StoreOffset,
  Constant,
  Alignment,
  InlineOperand,
}

export interface EncodedModule {
  /** Those of the stream of the opcodes, and those of all others. */
  frequentBytes: number[][];
  streams: string[];
  /** That of the first function. */
  codeOffset: number;
  /** The bytes that `streams` encode. */
  dataOffset: number;
  /** One character for each byte from the data section on, or from 0x7e on `~` and two hex digits. */
  data: string;
}

function getStreamIndex(position: Position): number {
  return position >= Position.Alignment ? Position.Opcode : position;
}

function getNextPosition(position: Position, opcode: number, byte: number): Position {
  if (position === Position.Alignment) {
    return opcode < FIRST_STORE_OPCODE ? Position.LoadOffset : Position.StoreOffset;
  }
  // An operand is a LEB128 integer, which continues while the high bit is set.
  if (position !== Position.Opcode) return byte < 0x80 ? Position.Opcode : position;
  if (byte === 0x0c) return Position.Label;
  if (byte === 0x0d) return Position.ConditionalLabel;
  if (byte === 0x10 || byte === 0x42) return Position.InlineOperand;
  if (byte === 0x20) return Position.Local;
  if (byte === 0x21 || byte === 0x22) return Position.AssignedLocal;
  if (byte - FIRST_LOAD_OPCODE in NATURAL_ALIGNMENTS) return Position.Alignment;
  return byte === 0x41 ? Position.Constant : Position.Opcode;
}

/** Returns the LEB128 integer at `offset`, and the offset after it. */
function readInteger(module: Uint8Array, offset: number): [number, number] {
  let value = 0;
  for (let shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
    byte = module[offset++] ?? 0;
    value += (byte & 0x7f) * 2 ** shift;
  }
  return [value, offset];
}

function encodeInteger(value: number): number[] {
  return value < 0x80 ? [value] : [(value & 0x7f) | 0x80, ...encodeInteger(value >> 7)];
}

/** Returns the offset after the section's ID, or the length of `module` if it has no such section. */
function findSection(module: Uint8Array, id: number): number {
  let offset = HEADER_BYTES;
  while (offset < module.length && module[offset++] !== id) {
    const [length, start] = readInteger(module, offset);
    offset = start + length;
  }
  return Math.min(offset, module.length);
}

/** Returns the consecutive functions from `offset` on whose lengths the decoder can restore. */
function listFunctions(bytes: Uint8Array, offset: number, count: number): Uint8Array[] {
  const functions = [];
  while (functions.length < count) {
    const [length, start] = readInteger(bytes, offset);
    if (start + length > bytes.length || start - offset !== encodeInteger(length).length) break;
    functions.push(bytes.subarray(start, (offset = start + length)));
  }
  return functions;
}

/** Whether no opcode follows the alignment at `index`. If omitted, it would precede `FUNCTION_END`. */
function isLastInstruction(part: Uint8Array, index: number): boolean {
  return readInteger(part, index + 1)[1] >= part.length;
}

/** A byte, or a character that marks something. */
type Token = number | string;

function listFrequentBytes(streams: Token[][]): number[] {
  const counts = new Array<number>(256).fill(0);
  for (const token of streams.flat()) {
    if (typeof token === "number") counts[token] = (counts[token] as number) + 1;
  }
  return [...counts.keys()]
    .sort((left, right) => (counts[right] as number) - (counts[left] as number))
    .slice(0, SINGLE_COUNT);
}

/** Returns all bytes, `frequentBytes` first. */
function rankBytes(frequentBytes: number[]): number[] {
  return [...new Set([...frequentBytes, ...new Array(256).keys()])];
}

/** Returns the characters of each byte. */
function listSymbols(rankedBytes: number[]): string[] {
  return rankedBytes.map((_, byte) => {
    const rank = rankedBytes.indexOf(byte);
    const excess = rank - SINGLE_COUNT;
    const codes =
      excess < 0 ? [rank] : [SINGLE_COUNT + Math.floor(excess / CODE_COUNT), excess % CODE_COUNT];
    return String.fromCharCode(...codes.map((code) => FIRST_CODE + code));
  });
}

export function encodeModule(module: Uint8Array): EncodedModule {
  const bytes = module.subarray(0, findSection(module, DATA_SECTION_ID));
  const data = Array.from(module.subarray(bytes.length), (byte) =>
    byte < 0x7e ? String.fromCharCode(byte) : `~${byte.toString(16)}`,
  ).join("");
  const streams = Array.from({ length: Position.Alignment }, (): Token[] => []);
  let position = Position.Opcode;
  let opcode = 0;
  const encodeBytes = (part: Uint8Array) => {
    for (const [index, byte] of part.entries()) {
      const stream = streams[getStreamIndex(position)];
      if (position === Position.Opcode) opcode = byte;
      if (position !== Position.Alignment) {
        stream?.push(byte);
      } else if (
        byte !== NATURAL_ALIGNMENTS[opcode - FIRST_LOAD_OPCODE] ||
        isLastInstruction(part, index)
      ) {
        stream?.push(ALIGNMENT_ESCAPE, byte);
      }
      position = getNextPosition(position, opcode, byte);
    }
  };
  const [, countOffset] = readInteger(bytes, findSection(bytes, CODE_SECTION_ID));
  const [functionCount, codeOffset] = readInteger(bytes, countOffset);
  encodeBytes(bytes.subarray(0, codeOffset));
  let offset = codeOffset;
  for (const body of listFunctions(bytes, codeOffset, functionCount)) {
    encodeBytes(body);
    streams[getStreamIndex(position)]?.push(FUNCTION_END);
    position = Position.Opcode;
    offset += encodeInteger(body.length).length + body.length;
  }
  encodeBytes(bytes.subarray(offset));
  const frequentBytes = [streams.slice(0, 1), streams.slice(1)].map(listFrequentBytes);
  const alphabets = frequentBytes.map((frequent) => listSymbols(rankBytes(frequent)));
  const texts = streams.map((stream, index) => {
    const symbols = alphabets[Math.min(index, 1)] as string[];
    return stream.map((token) => (typeof token === "number" ? symbols[token] : token)).join("");
  });
  return { frequentBytes, streams: texts, codeOffset, dataOffset: bytes.length, data };
}

export function decodeModule({
  frequentBytes,
  streams,
  codeOffset,
  dataOffset,
  data,
}: EncodedModule): Uint8Array<ArrayBuffer> {
  const characters = data.replace(/~(..)/g, (_, digits: string) =>
    String.fromCharCode(parseInt(digits, 16)),
  );
  const bytes = new Uint8Array(dataOffset + characters.length);
  const rankings = frequentBytes.map(rankBytes);
  const offsets = streams.map(() => 0);
  let length = 0;
  for (let position = Position.Opcode, opcode = 0; length < dataOffset;) {
    const index = getStreamIndex(position);
    const stream = streams[index] as string;
    let offset = offsets[index] as number;
    if (stream[offset] === FUNCTION_END) {
      const prefix = encodeInteger(length - codeOffset);
      bytes.copyWithin(codeOffset + prefix.length, codeOffset, length).set(prefix, codeOffset);
      codeOffset = length += prefix.length;
      offsets[index] = offset + 1;
      position = Position.Opcode;
      continue;
    }
    let byte: number;
    if (position === Position.Alignment && stream[offset] !== ALIGNMENT_ESCAPE) {
      byte = NATURAL_ALIGNMENTS[opcode - FIRST_LOAD_OPCODE] as number;
    } else {
      if (position === Position.Alignment) offset++;
      let rank = stream.charCodeAt(offset++) - FIRST_CODE;
      if (rank >= SINGLE_COUNT) {
        const low = stream.charCodeAt(offset++) - FIRST_CODE;
        rank = SINGLE_COUNT + (rank - SINGLE_COUNT) * CODE_COUNT + low;
      }
      byte = rankings[Math.min(index, 1)]?.[rank] as number;
    }
    offsets[index] = offset;
    if (position === Position.Opcode) opcode = byte;
    position = getNextPosition(position, opcode, (bytes[length++] = byte));
  }
  for (const character of characters) bytes[length++] = character.charCodeAt(0);
  return bytes;
}
