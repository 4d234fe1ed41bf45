/** Conversions between strings and UTF-8. */

const textEncoder = new TextEncoder();
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export function encodeText(text: string): Uint8Array {
  return textEncoder.encode(text);
}

export function decodeText(encoding: Uint8Array): string {
  return textDecoder.decode(encoding);
}

/** UTF-8 encoding would replace a lone surrogate, and so map distinct keys to one record. */
export function isValidUnicode(text: string): boolean {
  return !/\p{Surrogate}/u.test(text);
}

/** Unlike `instanceof`, it accepts an array of another realm, such as a `Buffer` under jsdom. */
export function isBytes(value: unknown): value is Uint8Array {
  return Object.prototype.toString.call(value) === "[object Uint8Array]";
}
