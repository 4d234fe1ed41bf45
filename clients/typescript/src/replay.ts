/** Prepares lost transactions for their replay on a successor. */

import type { Pipeline } from "./pipeline.js";
import type { State } from "./records.js";
import { decodeValues, Writer } from "./wire/postcard.js";
import { operation } from "./wire/types.js";

/**
 * A successor gives its records new versions. Each guard that passed is replaced with one on the
 * version that its record has at that point of the replay, which starts from `state`.
 */
export function translateVersionGuards(pipeline: Pipeline, state: State): void {
  const entries = pipeline.listAcknowledged();
  const lastGuardIndex = entries.findLastIndex((entry) => entry.hasVersionGuard);
  for (const entry of entries.slice(0, lastGuardIndex + 1)) {
    if (entry.hasVersionGuard)
      pipeline.replaceOperations(entry, replaceVersions(entry.operations, state));
    state = state.applyUpdate(state.sequence + 1, entry.operations);
  }
}

function replaceVersions(operations: Uint8Array, state: State): Uint8Array {
  const writer = new Writer();
  for (const decoded of decodeValues(operation, operations)) {
    if (decoded.type === "expectVersion") {
      const { record, version } = decoded.value;
      decoded.value.version = state.getVersion(state.keys[record] as string) ?? version;
    }
    operation.write(writer, decoded);
  }
  return writer.takeBytes();
}
