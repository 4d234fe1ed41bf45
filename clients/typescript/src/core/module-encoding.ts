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
const DATA_SECTION_ID = 11;
const FIRST_LOAD_OPCODE = 0x28;
const FIRST_STORE_OPCODE = 0x36;
/** For each load and store, from `FIRST_LOAD_OPCODE` on. */
const NATURAL_ALIGNMENTS = [2, 3, 2, 3, 0, 0, 1, 1, 0, 0, 1, 1, 2, 2, 2, 3, 2, 3, 0, 1, 0, 1, 2];
/** Precedes any other alignment. */
const ALIGNMENT_ESCAPE = "!";

/** What the next byte is taken to be. From `Alignment` on, it is in the stream of the opcodes. */
const enum Position {
  Opcode,
  Label,
  Local,
  AssignedLocal,
  LoadOffset,
  StoreOffset,
  Constant,
  Alignment,
  InlineOperand,
}

export interface EncodedModule {
  bytesByFrequency: number[];
  streams: string[];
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
  if (byte === 0x0c || byte === 0x0d) return Position.Label;
  if (byte === 0x10 || byte === 0x42) return Position.InlineOperand;
  if (byte === 0x20) return Position.Local;
  if (byte === 0x21 || byte === 0x22) return Position.AssignedLocal;
  if (byte - FIRST_LOAD_OPCODE in NATURAL_ALIGNMENTS) return Position.Alignment;
  return byte === 0x41 ? Position.Constant : Position.Opcode;
}

/** Returns the length of `module` if it has none. */
function findDataSection(module: Uint8Array): number {
  let offset = HEADER_BYTES;
  while (offset < module.length && module[offset++] !== DATA_SECTION_ID) {
    let length = 0;
    for (let shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
      byte = module[offset++] ?? 0;
      length += (byte & 0x7f) * 2 ** shift;
    }
    offset += length;
  }
  return offset < module.length ? offset : module.length;
}

export function encodeModule(module: Uint8Array): EncodedModule {
  const bytes = module.subarray(0, findDataSection(module));
  const data = Array.from(module.subarray(bytes.length), (byte) =>
    byte < 0x7e ? String.fromCharCode(byte) : `~${byte.toString(16)}`,
  ).join("");
  const counts = new Array<number>(256).fill(0);
  for (const byte of bytes) counts[byte] = (counts[byte] as number) + 1;
  const bytesByFrequency = [...counts.keys()].sort(
    (left, right) => (counts[right] as number) - (counts[left] as number),
  );
  const symbols = counts.map((_, byte) => {
    const rank = bytesByFrequency.indexOf(byte);
    const excess = rank - SINGLE_COUNT;
    const codes =
      excess < 0 ? [rank] : [SINGLE_COUNT + Math.floor(excess / CODE_COUNT), excess % CODE_COUNT];
    return String.fromCharCode(...codes.map((code) => FIRST_CODE + code));
  });
  const streams = Array.from({ length: Position.Alignment }, (): unknown[] => []);
  let position = Position.Opcode;
  let opcode = 0;
  for (const byte of bytes) {
    const stream = streams[getStreamIndex(position)];
    if (position === Position.Opcode) opcode = byte;
    if (position !== Position.Alignment) {
      stream?.push(symbols[byte]);
    } else if (byte !== NATURAL_ALIGNMENTS[opcode - FIRST_LOAD_OPCODE]) {
      stream?.push(ALIGNMENT_ESCAPE, symbols[byte]);
    }
    position = getNextPosition(position, opcode, byte);
  }
  const dataOffset = bytes.length;
  return { bytesByFrequency, streams: streams.map((stream) => stream.join("")), dataOffset, data };
}

export function decodeModule({
  bytesByFrequency,
  streams,
  dataOffset,
  data,
}: EncodedModule): Uint8Array<ArrayBuffer> {
  const characters = data.replace(/~(..)/g, (_, digits: string) =>
    String.fromCharCode(parseInt(digits, 16)),
  );
  const bytes = new Uint8Array(dataOffset + characters.length);
  const offsets = streams.map(() => 0);
  let length = 0;
  for (let position = Position.Opcode, opcode = 0; length < dataOffset;) {
    const index = getStreamIndex(position);
    const stream = streams[index] as string;
    let offset = offsets[index] as number;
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
      byte = bytesByFrequency[rank] as number;
    }
    offsets[index] = offset;
    if (position === Position.Opcode) opcode = byte;
    position = getNextPosition(position, opcode, (bytes[length++] = byte));
  }
  for (const character of characters) bytes[length++] = character.charCodeAt(0);
  return bytes;
}
