/** Assembles WebAssembly programs. */

export const encodeVarint = (value) =>
  value < 128 ? [value] : [(value & 127) | 128, ...encodeVarint(value >>> 7)];
const withLength = (bytes) => encodeVarint(bytes.length).concat(bytes);
const encodeVector = (items) => encodeVarint(items.length).concat(...items);
const encodeName = (text) => withLength([...Buffer.from(text)]);

/**
 * Returns a module with the imports `reject` (function 0) and `reply` (1), and `data` at address 0.
 * `bodies` have the type (i32) -> (), start with their locals, and the first is the entry point.
 */
export function assembleModule(bodies, data = "") {
  const encodeSection = (id, items) => [id].concat(withLength(encodeVector(items)));
  return Uint8Array.from(
    [0, 0x61, 0x73, 0x6d, 1, 0, 0, 0].concat(
      encodeSection(1, [
        [0x60, 1, 0x7f, 0],
        [0x60, 2, 0x7f, 0x7f, 0],
      ]),
      encodeSection(
        2,
        ["reject", "reply"].map((name) => [
          ...encodeName("leasehold_v1"),
          ...encodeName(name),
          0,
          1,
        ]),
      ),
      encodeSection(
        3,
        bodies.map(() => [0]),
      ),
      encodeSection(5, [[0, 112]]),
      encodeSection(7, [
        [...encodeName("memory"), 2, 0],
        [...encodeName("leasehold_call_v1"), 0, 2],
      ]),
      encodeSection(10, bodies.map(withLength)),
      encodeSection(11, [[0, 0x41, 0, 0x0b, ...encodeName(data)]]),
    ),
  );
}

/** Returns a function body with `storeCount` conditional stores, which only costs compilation time and memory. */
export const createLargeBody = (storeCount) =>
  [0].concat(
    Array.from({ length: storeCount }, (_, index) => [
      0x20,
      0,
      0x28,
      2,
      index % 128,
      0x04,
      0x40,
      0x20,
      0,
      0x41,
      index % 64,
      0x36,
      2,
      index % 127,
      0x0b,
    ]).flat(),
    [0x0b],
  );
