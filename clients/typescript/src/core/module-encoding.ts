/**
 * The WebAssembly module as ASCII text. Its 90 most frequent bytes take one character and the others
 * two, so gzip and brotli find the module's repetitions, most of which base64 would hide.
 */

const FIRST_CODE = "#".charCodeAt(0);
const CODE_COUNT = 92;
/** The two remaining codes each begin a pair. */
const SINGLE_COUNT = 90;

export interface EncodedModule {
  bytesByFrequency: number[];
  text: string;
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
  return { bytesByFrequency, text: Array.from(bytes, (byte) => symbols[byte]).join("") };
}

export function decodeModule({ bytesByFrequency, text }: EncodedModule): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(text.length);
  let length = 0;
  for (let index = 0; index < text.length; index++) {
    let rank = text.charCodeAt(index) - FIRST_CODE;
    if (rank >= SINGLE_COUNT)
      rank =
        SINGLE_COUNT + (rank - SINGLE_COUNT) * CODE_COUNT + text.charCodeAt(++index) - FIRST_CODE;
    bytes[length++] = bytesByFrequency[rank] as number;
  }
  return bytes.subarray(0, length);
}
