/**
 * The WebAssembly module as text that gzip and brotli compress well. Any bytes round-trip.
 *
 * The operands of frequent instructions move to streams of their own, which makes the remaining
 * instruction sequences repeat more often. The 90 most frequent bytes then take one ASCII character
 * and the others two, since base64 would hide most repetitions.
 */

const FIRST_CODE = "#".charCodeAt(0);
const CODE_COUNT = 92;
/** The two remaining codes each begin a pair. */
const SINGLE_COUNT = 90;

/** What the next byte is taken to be. Each but the last has its own stream. */
const enum Position {
  Opcode,
  Label,
  Function,
  Local,
  AssignedLocal,
  Offset,
  Constant,
  WideConstant,
  Alignment,
}

export interface EncodedModule {
  bytesByFrequency: number[];
  streams: string[];
}

function getStreamIndex(position: Position): number {
  return position === Position.Alignment ? Position.Opcode : position;
}

function getNextPosition(position: Position, byte: number): Position {
  if (position === Position.Alignment) return Position.Offset;
  // An operand is a LEB128 integer, which continues while the high bit is set.
  if (position !== Position.Opcode) return byte < 0x80 ? Position.Opcode : position;
  if (byte === 0x0c || byte === 0x0d) return Position.Label;
  if (byte === 0x10) return Position.Function;
  if (byte === 0x20) return Position.Local;
  if (byte === 0x21 || byte === 0x22) return Position.AssignedLocal;
  if (byte >= 0x28 && byte <= 0x3e) return Position.Alignment;
  if (byte === 0x42) return Position.WideConstant;
  return byte === 0x41 ? Position.Constant : Position.Opcode;
}

export function encodeModule(bytes: Uint8Array): EncodedModule {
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
  for (const byte of bytes) {
    streams[getStreamIndex(position)]?.push(symbols[byte]);
    position = getNextPosition(position, byte);
  }
  return { bytesByFrequency, streams: streams.map((stream) => stream.join("")) };
}

export function decodeModule({
  bytesByFrequency,
  streams,
}: EncodedModule): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(streams.reduce((sum, stream) => sum + stream.length, 0));
  const offsets = streams.map(() => 0);
  for (let length = 0, position = Position.Opcode; ;) {
    const index = getStreamIndex(position);
    const stream = streams[index] as string;
    let offset = offsets[index] as number;
    if (offset === stream.length) return bytes.subarray(0, length);
    let rank = stream.charCodeAt(offset++) - FIRST_CODE;
    if (rank >= SINGLE_COUNT) {
      const low = stream.charCodeAt(offset++) - FIRST_CODE;
      rank = SINGLE_COUNT + (rank - SINGLE_COUNT) * CODE_COUNT + low;
    }
    offsets[index] = offset;
    position = getNextPosition(position, (bytes[length++] = bytesByFrequency[rank] as number));
  }
}
