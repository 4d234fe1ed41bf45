/**
 * A table is a group of records that is always read and delegated whole. Transaction `index` adds 1
 * to byte `index` of the record `marks`, so any read shows which transactions took effect, and how
 * often. Each also transfers between the wallets, and some move the table's one item.
 */
import { Transaction } from "@leasehold/client";

export const KEY_PREFIX = "audit/";
export const MARK_COUNT = 1024;
export const INITIAL_BALANCE = 1_000_000;
const POSITIONS = [0, 1, 2];

export function createTable(id) {
  const marksKey = `${KEY_PREFIX}${id}/marks`;
  const walletKeys = POSITIONS.map((index) => `${KEY_PREFIX}${id}/wallet-${index}`);
  const itemKeys = POSITIONS.map((index) => `${KEY_PREFIX}${id}/item-${index}`);
  const keys = [marksKey, ...walletKeys, ...itemKeys];
  return { id, marksKey, walletKeys, itemKeys, keys, nextIndex: 0, itemPosition: 0 };
}

export function buildSetup({ marksKey, walletKeys, itemKeys }) {
  const transaction = new Transaction().expectAbsent(marksKey);
  walletKeys.forEach((key) => transaction.add(key, INITIAL_BALANCE));
  return transaction.put(marksKey, new Uint8Array(MARK_COUNT)).put(itemKeys[0], "sword");
}

/** Returns the table's next transaction, and the `fields` that describe it in the history. */
export function buildTransfer(table, random, movesItem, expectedVersion) {
  const index = table.nextIndex++;
  const source = random.pick(POSITIONS);
  const target = (source + 1 + random.drawInteger(2)) % 3;
  const amount = 1 + random.drawInteger(900);
  const transaction = new Transaction();
  if (expectedVersion) transaction.expectVersion(table.marksKey, expectedVersion);
  transaction
    .add(table.marksKey, 1n << BigInt(8 * (index % 8)), index - (index % 8))
    .transfer(table.walletKeys[source], table.walletKeys[target], amount);
  if (movesItem) {
    // `itemPosition` is a guess. If it is wrong, the guard must undo the operations above.
    const itemKey = table.itemKeys[table.itemPosition];
    table.itemPosition = (table.itemPosition + 1) % 3;
    transaction.expectValue(itemKey, "sword").delete(itemKey);
    transaction.put(table.itemKeys[table.itemPosition], "sword");
  }
  return { transaction, fields: { table: table.id, index, source, target, amount, movesItem } };
}

/** One digit per transaction, without trailing zeros. */
export function encodeMarks(bytes) {
  const length = bytes.findLastIndex((count) => count > 0) + 1;
  return Array.from(bytes.subarray(0, length), (count) => Math.min(count, 9)).join("");
}

/** Decodes `values`, which are in the order of the table's `keys`. */
export function decodeTable(table, [marks, ...values]) {
  return {
    table: table.id,
    marks: encodeMarks(marks ?? new Uint8Array()),
    wallets: values.slice(0, 3).map((v) => (v ? Number(Buffer.from(v).readBigUInt64LE()) : 0)),
    items: POSITIONS.filter((index) => values[3 + index] !== null),
  };
}

/**
 * The rules of a token that allows the table's next 480 transactions, more than any match has. A rule
 * fixes the offset of an `add`, and a token has at most 64.
 */
export function listTransferRules({ marksKey, walletKeys, itemKeys, nextIndex }) {
  return [
    { allow: "transfer", keys: walletKeys, to: walletKeys },
    { allow: "put", keys: itemKeys },
    { allow: "delete", keys: itemKeys },
    ...Array.from({ length: 61 }, (_, index) => ({
      allow: "increase",
      keys: [marksKey],
      offset: 8 * (Math.floor(nextIndex / 8) + index),
    })),
  ];
}
