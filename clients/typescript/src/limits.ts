/** The limits of `crates/protocol` that the SDK checks before it sends. */

import { createInvalidError, RefusedError } from "./errors.js";
import { encodeText } from "./wire/postcard.js";

export const BLOCK_TIME_MS = 400;
export const VOTER_COUNT = 5;
const MAX_SLOTS = 64;
export const MAX_RESULT_BYTES = 256;
export const MAX_OPERATION_BYTES = 576 * 1024;
export const MAX_TRANSACTION_BYTES = 1024 * 1024;
export const MAX_BATCH_DELEGATIONS = 4096;
export const RECEIPT_RETENTION_BLOCKS = 750;
const MAX_KEY_BYTES = 256;
const MAX_RECORDS = 1024;

export function countBlocks(durationMs: number): number {
  return Math.ceil(durationMs / BLOCK_TIME_MS);
}

export function checkLimit(subject: string, size: number, limit: number): void {
  if (size > limit) throw new RefusedError({ type: "too_large", value: { subject, size, limit } });
}

export function checkSlot(slot: number): void {
  if (!Number.isInteger(slot) || slot < 0)
    throw createInvalidError(`the slot index ${String(slot)} is not a non-negative integer`);
  checkLimit("the slot index", slot, MAX_SLOTS - 1);
}

export function checkKeys(keys: readonly string[]): void {
  checkLimit("the number of keys", keys.length, MAX_RECORDS);
  for (const key of keys) {
    // UTF-8 encoding would replace a lone surrogate, and so map distinct keys to one record.
    if (key === "" || /\p{Surrogate}/u.test(key))
      throw createInvalidError(`key ${JSON.stringify(key)} is empty or not valid Unicode`);
    checkLimit("the key's size in bytes", encodeText(key).length, MAX_KEY_BYTES);
  }
}
