/** Assembles programs that count their calls and migrations in the 16 bytes of record 0. */

export const [CALLS_OFFSET, MIGRATIONS_OFFSET] = [0, 8];

const encodeSection = (id, bytes) => [id, bytes.length, ...bytes];
const encodeExport = (name, kind, index) => [name.length, ...Buffer.from(name), kind, index];
const encodeBody = (instructions) => [instructions.length + 2, 0, ...instructions, 0x0b];

/** Returns the instructions that increment the integer at `offset` of record 0. */
function encodeIncrement(offset) {
  const loadAddress = [0x20, 0, 0x28, 2, 48];
  return [...loadAddress, ...loadAddress, 0x29, 3, offset, 0x42, 1, 0x7c, 0x37, 3, offset];
}

/** @param {"none" | "count" | "trap"} upgrade What its `handle_upgrade` does. */
export function assembleCountingProgram(upgrade) {
  const exports = [encodeExport("memory", 2, 0), encodeExport("leasehold_call_v1", 0, 0)];
  if (upgrade !== "none") exports.push(encodeExport("leasehold_upgrade_v1", 0, 1));
  const unreachable = 0x00;
  return new Uint8Array([
    ...[0, 0x61, 0x73, 0x6d, 1, 0, 0, 0],
    ...encodeSection(1, [1, 0x60, 1, 0x7f, 0]),
    ...encodeSection(3, [2, 0, 0]),
    ...encodeSection(5, [1, 0, 1]),
    ...encodeSection(7, [exports.length, ...exports.flat()]),
    ...encodeSection(10, [
      2,
      ...encodeBody(encodeIncrement(CALLS_OFFSET)),
      ...encodeBody(upgrade === "trap" ? [unreachable] : encodeIncrement(MIGRATIONS_OFFSET)),
    ]),
  ]);
}
