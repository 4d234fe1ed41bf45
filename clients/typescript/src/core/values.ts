/**
 * Converts between JavaScript values and the core's value trees. Field names are camelCase here and
 * snake_case there, so a new field needs no code on this side.
 */

import { createInvalidError } from "../errors.js";
import { decodeText, encodeText, isBytes, isValidUnicode } from "../text.js";
import {
  copyToBuffer,
  getCore,
  getMemoryBytes,
  viewBytes,
  ValueKind,
  type Pointer,
} from "./module.js";

/** The fields' names are constants, so their addresses identify them, in every instance. */
const fieldNames = new Map<Pointer, string>();

export function readTerminatedText(address: Pointer): string {
  const start = address >>> 0;
  return decodeText(viewBytes(start, getMemoryBytes().indexOf(0, start) - start));
}

function getFieldName(address: Pointer): string {
  let name = fieldNames.get(address);
  if (name === undefined) {
    name = readTerminatedText(address).replace(/_(.)/g, (_, next: string) => next.toUpperCase());
    fieldNames.set(address, name);
  }
  return name;
}

/** Returns a view of a text's or a byte string's contents. */
export function viewContents(value: Pointer): Uint8Array<ArrayBuffer> {
  const core = getCore();
  return viewBytes(core.leasehold_get_bytes(value), core.leasehold_get_length(value));
}

export function readValue(value: Pointer): unknown {
  const core = getCore();
  switch (core.leasehold_get_kind(value)) {
    case ValueKind.Null:
      return null;
    case ValueKind.Boolean:
      return core.leasehold_get_integer(value) !== 0n;
    case ValueKind.Integer:
      return Number(BigInt.asUintN(64, core.leasehold_get_integer(value)));
    case ValueKind.Amount:
      return BigInt.asUintN(64, core.leasehold_get_integer(value));
    case ValueKind.Text:
      return decodeText(viewContents(value));
    case ValueKind.Bytes:
      return viewContents(value).slice();
    case ValueKind.List: {
      const items = new Array<unknown>(core.leasehold_get_length(value));
      for (let index = 0; index < items.length; index++)
        items[index] = readValue(core.leasehold_get_item(value, index));
      return items;
    }
    case ValueKind.Map: {
      const fields: Record<string, unknown> = {};
      for (let index = 0, count = core.leasehold_get_length(value); index < count; index++) {
        const name = getFieldName(core.leasehold_get_field_name(value, index));
        fields[name] = readValue(core.leasehold_get_item(value, index));
      }
      return fields;
    }
  }
}

/** A duration is rounded up to milliseconds. Every other number must be an unsigned integer. */
function toInteger(value: number | bigint, name: string): bigint {
  if (typeof value === "number" && name.endsWith("Ms") && value > 0)
    return BigInt(Math.min(Math.ceil(value), Number.MAX_SAFE_INTEGER));
  if ((typeof value === "bigint" || Number.isSafeInteger(value)) && value >= 0 && value < 2 ** 64)
    return BigInt(value);
  throw createInvalidError(
    `${name} is ${String(value)}, which is not a safe, non-negative integer`,
  );
}

/** The caller owns the returned tree. `name` is the field that an error names. */
export function createValue(value: unknown, name = "the argument"): Pointer {
  const core = getCore();
  if (typeof value === "boolean") return core.leasehold_create_boolean(Number(value));
  if (typeof value === "number" || typeof value === "bigint")
    return core.leasehold_create_integer(toInteger(value, name));
  if (typeof value === "string") {
    if (!isValidUnicode(value))
      throw createInvalidError(`${JSON.stringify(value)} in ${name} is not valid Unicode`);
    const encoding = encodeText(value);
    return core.leasehold_create_text(copyToBuffer(encoding), encoding.length);
  }
  if (isBytes(value)) return core.leasehold_create_bytes(copyToBuffer(value), value.length);
  if (typeof value !== "object" || value === null) return 0;
  const isList = Array.isArray(value);
  const container = isList ? core.leasehold_create_list() : core.leasehold_create_map();
  try {
    if (isList) {
      for (const item of value) core.leasehold_append_item(container, createValue(item, name));
      return container;
    }
    for (const [field, item] of Object.entries(value)) {
      if (item === undefined) continue;
      const child = createValue(item, field);
      const coreName = field.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
      core.leasehold_set_field(container, copyToBuffer(encodeText(coreName)), child);
    }
    return container;
  } catch (error) {
    core.leasehold_free_value(container);
    throw error;
  }
}
