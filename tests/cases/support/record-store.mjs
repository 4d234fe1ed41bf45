/** The files and the read faults of a ledger node's record store. */
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Transaction, pollUntil, waitUntil } from "./case.mjs";
import { Cluster } from "./cluster.mjs";

const RECORD_COUNT = 8;
const MAX_EXIT_COUNT = 5;

/** Returns the paths of the files with records, oldest first. */
export function listTables(node) {
  const getNumber = (path) => Number(path.split("/").at(-1));
  return fs
    .readdirSync(node.data_dir, { recursive: true })
    .filter((path) => /^store-\w+\/keyspaces\/1\/tables\/\d+$/.test(path))
    .sort((left, right) => getNumber(left) - getNumber(right))
    .map((path) => `${node.data_dir}/${path}`);
}

export function countMerges(cluster, node) {
  return cluster.searchLogs(/merged the changes/, [node]).length;
}

/**
 * Returns a running cluster whose next snapshots have eight records of 50 kB under `record/`, and a client.
 * Each ledger node loads `table-faults.c`, whose control files are in `node.faultDirectory`.
 */
export async function startWithRecords() {
  const cluster = await Cluster.create({ executorCount: 1, snapshotIntervalBytes: 200_000 });
  const library = `${cluster.directory}/table-faults.so`;
  const source = fileURLToPath(new URL("table-faults.c", import.meta.url));
  execFileSync("gcc", ["-shared", "-fPIC", "-O2", "-o", library, source]);
  for (const node of cluster.ledgerNodes) {
    node.faultDirectory = fs.mkdtempSync(`${cluster.directory}/faults-`);
    node.environment = { LD_PRELOAD: library, TABLE_FAULT_DIRECTORY: node.faultDirectory };
  }
  await cluster.startNodes(cluster.ledgerNodes);
  const client = await cluster.connect();
  const transaction = new Transaction();
  for (let index = 0; index < RECORD_COUNT; index++)
    transaction.put(`record/${index}`, randomBytes(50_000));
  await client.write(transaction);
  return { cluster, client };
}

export function waitForMerges(cluster, mergeCount) {
  const hasMerged = (node) => countMerges(cluster, node) >= mergeCount;
  return waitUntil(`merge ${mergeCount}`, 120_000, () => cluster.voters.every(hasMerged));
}

/** Starts `node`, again after each exit, and returns a verdict on whether it verifies and serves its records. */
export async function checkRecovery(cluster, node) {
  let exitCount = 0;
  cluster.handleExit = () => (exitCount += 1) < MAX_EXIT_COUNT && cluster.startNode(node);
  fs.truncateSync(node.log);
  cluster.startNode(node);
  const hasRecovered = async () => {
    if (cluster.searchLogs(/verified the records/, [node]).length === 0) return false;
    const page = await (await fetch(`${node.http}/v1/records/list?prefix=record/`)).json();
    return page.records?.length === RECORD_COUNT;
  };
  const hasEnded = () => exitCount >= MAX_EXIT_COUNT || hasRecovered();
  const hasPassed =
    (await pollUntil(60_000, hasEnded, { retriesErrors: true })) && exitCount < MAX_EXIT_COUNT;
  const lastLine = cluster.searchLogs(/./, [node]).at(-1);
  return { hasPassed, message: `${exitCount} exits, and the last line of ${lastLine}` };
}
