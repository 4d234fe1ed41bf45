/** Assembles a program that counts `handle_disconnect` calls in the integer of record 0, and ignores inputs. */

const encodeSection = (id, bytes) => [id, bytes.length, ...bytes];
const encodeExport = (name, kind, index) => [name.length, ...Buffer.from(name), kind, index];
const encodeBody = (instructions) => [instructions.length + 2, 0, ...instructions, 0x0b];
const loadFrameField = (offset) => [0x20, 0, 0x28, 2, offset];

export function assembleDisconnectCounter() {
  const loadCount = [...loadFrameField(48), 0x29, 3, 0];
  const loadIsDisconnect = [...loadFrameField(40), 0x2d, 0, 0, 0x45, 0xad];
  return new Uint8Array([
    ...[0, 0x61, 0x73, 0x6d, 1, 0, 0, 0],
    ...encodeSection(1, [1, 0x60, 1, 0x7f, 0]),
    ...encodeSection(3, [2, 0, 0]),
    ...encodeSection(5, [1, 0, 1]),
    ...encodeSection(7, [
      3,
      ...encodeExport("memory", 2, 0),
      ...encodeExport("leasehold_call_v1", 0, 0),
      ...encodeExport("leasehold_presence_v1", 0, 1),
    ]),
    ...encodeSection(10, [
      2,
      ...encodeBody([]),
      ...encodeBody([...loadFrameField(48), ...loadCount, ...loadIsDisconnect, 0x7c, 0x37, 3, 0]),
    ]),
  ]);
}
