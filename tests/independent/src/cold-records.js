/**
 * Imported records, which only the disk store has. Each is a counter and a checksum of its key. A write
 * adds 1 to a random counter, and reads name both written and untouched ones.
 */
import { createHash } from "node:crypto";
import { Transaction } from "@leasehold/client";
import { createRandom, fetchJson, sleep } from "./support.js";

export const COLD_PREFIX = "cold/";
const RECORD_COUNT = 200_000;
const READ_KEY_COUNT = 16;

const getKey = (index) => COLD_PREFIX + String(index).padStart(6, "0");
const getChecksum = (index) => createHash("sha256").update(getKey(index)).digest();

/** Returns the records in the import format. */
export function encodeImport() {
  const records = Array.from({ length: RECORD_COUNT }, (_, index) => {
    const [key, header] = [Buffer.from(getKey(index)), Buffer.alloc(6)];
    const value = Buffer.concat([Buffer.alloc(8), getChecksum(index)]);
    header.writeUInt16LE(key.length);
    header.writeUInt32LE(value.length, 2);
    return Buffer.concat([header, key, value]);
  });
  return Buffer.concat([Buffer.from("LSHDIMP\x01"), ...records]);
}

async function incrementCounter({ client, recordEvent }, index) {
  const start = performance.now();
  const code = await client.write(new Transaction().add(getKey(index), 1)).then(
    () => "committed",
    (error) => error.code,
  );
  recordEvent("cold_write", { index, start, code });
}

/** The count of an absent or altered record is null. */
async function readCounters({ recordEvent }, node, indexes) {
  const start = performance.now();
  const body = await fetchJson(`${node.http}/v1/records?key=${indexes.map(getKey).join("&key=")}`);
  const decodeCount = ({ value }, position) => {
    const [index, bytes] = [indexes[position], Buffer.from(value ?? "", "base64")];
    const isIntact = bytes.subarray(8).equals(getChecksum(index));
    return [index, isIntact ? Number(bytes.readBigUInt64LE()) : null];
  };
  if (!body) return;
  recordEvent("cold_read", { source: node.name, start, counts: body.records.map(decodeCount) });
}

/** Ends once `context.isStopping` is set and every request has its result. */
export async function runColdRecords(context) {
  const random = createRandom(`${context.seed}/cold`);
  const [writtenIndexes, pending] = [[], []];
  const drawIndex = () =>
    (random.pick([true, false]) && random.pick(writtenIndexes)) || random.drawInteger(RECORD_COUNT);
  while (!context.isStopping) {
    writtenIndexes.push(drawIndex());
    const indexes = [...new Set(Array.from({ length: READ_KEY_COUNT }, drawIndex))];
    pending.push(
      incrementCounter(context, writtenIndexes.at(-1)),
      readCounters(context, random.pick(context.cluster.ledgerNodes), indexes),
    );
    await sleep(150);
  }
  await Promise.all(pending);
}
