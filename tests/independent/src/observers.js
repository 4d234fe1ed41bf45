/** The recorded readers: records, statuses, blocks, watches and the outcome feed. */
import { isDeepStrictEqual } from "node:util";
import { watchSecrets } from "./secrets.js";
import { createRandom, fetchJson, sleep, waitUntil } from "./support.js";
import { decodeTable, encodeMarks, KEY_PREFIX } from "./table.js";

function recordJsonRead({ recordEvent }, table, { height, records }, fields) {
  const values = records.map(({ value }) => (value === null ? null : Buffer.from(value, "base64")));
  const locks = [...new Set(records.map((record) => `${record.delegation}.${record.sequence}`))];
  recordEvent("read", { ...fields, height, locks, ...decodeTable(table, values) });
}

async function readOverHttp(context, table, node, isFinal) {
  const start = performance.now();
  const body = await fetchJson(`${node.http}/v1/records?key=${table.keys.join("&key=")}`, 20000);
  if (body) recordJsonRead(context, table, body, { source: node.name, start, isFinal });
  return body;
}

async function readOverSdk({ client, recordEvent }, table) {
  const start = performance.now();
  const records = await client.read(table.keys);
  const allLocks = table.keys.map((key) => records.getDelegation(key));
  const locks = [...new Set(allLocks.map((l) => `${l?.number ?? null}.${l?.sequence ?? null}`))];
  const { height, values } = records;
  recordEvent("read", { source: "sdk", start, height, locks, ...decodeTable(table, values) });
}

async function readOverCommandLine(context, table) {
  const start = performance.now();
  const options = ["--json", "--profile", context.profile];
  const output = await context.cluster.runCommand("get", ...table.keys, ...options);
  recordJsonRead(context, table, JSON.parse(output), { source: "cli", start });
}

export async function repeatAction(context, intervalMs, action) {
  while (!context.isDone) {
    // A refusal or a failed command is no answer, so there is nothing to check.
    await action().catch((error) => {
      if (error.code === undefined) throw error;
    });
    await sleep(intervalMs);
  }
}

async function pollStatus({ recordEvent }, node) {
  const status = await fetchJson(`${node.http}/v1/status`, 2000);
  if (!status) return;
  const { height, role, state_hash: hash, agreement, divergence_count: divergenceCount } = status;
  const fields = { node: node.name, height, role, hash, agreement, divergenceCount };
  if (!isDeepStrictEqual(fields, node.lastStatus)) recordEvent("status", fields);
  [node.lastHeight, node.lastStatus] = [height, fields];
}

/** Asks the most advanced voter first, because one that is paused costs a timeout. */
async function fetchBlock({ cluster: { voters }, administratorToken }, height) {
  const sources = voters.filter((node) => node.lastHeight >= height);
  for (const { http } of sources.sort((left, right) => right.lastHeight - left.lastHeight)) {
    const block = await fetchJson(`${http}/v1/blocks/${height}`, 2000, administratorToken);
    if (block) return block;
  }
}

/** Returns the lengths of a bundle's parts, each of which follows its length as a varint. */
function splitBundle(raw) {
  const lengths = [];
  let offset = 0;
  while (offset < raw.length) {
    let length = 0;
    for (let scale = 1, byte = 0x80; byte >= 0x80; scale *= 0x80) {
      byte = raw[offset++];
      length += (byte & 0x7f) * scale;
    }
    lengths.push(length);
    offset += length;
  }
  return offset === raw.length ? lengths : [];
}

/** Whether the transaction's bytes contain the names of several requests of `bursts.js`. */
function isBatchOfBurst({ raw }) {
  const text = Buffer.from(raw, "base64").toString("latin1");
  return new Set(text.match(/burst\/\d+\/\d+/g)).size > 1;
}

/** Fetches several blocks at once when it is behind, because only recent blocks are served. */
async function auditBlocks(context) {
  const { voters } = context.cluster;
  let height = await context.client.getHeight();
  await repeatAction(context, 20, async () => {
    const lastHeight = Math.max(...voters.map((node) => node.lastHeight ?? 0));
    const length = Math.min(8, lastHeight - height + 1);
    const requests = Array.from({ length }, (_, offset) => fetchBlock(context, height + offset));
    for (const block of await Promise.all(requests)) {
      if (block) {
        const charges = block.transactions.map((t) => {
          const rawBytes = Buffer.byteLength(t.raw, "base64");
          const charge = [t.write_count, rawBytes, t.items, t.delegations];
          return t.kind === "bundle"
            ? [...charge, splitBundle(Buffer.from(t.raw, "base64"))]
            : charge;
        });
        const { write_count: writeCount, sealed_unix_ms: sealedMs } = block;
        const batchCount = block.transactions.filter(isBatchOfBurst).length;
        context.recordEvent("block", { height, writeCount, sealedMs, charges, batchCount });
      } else if (lastHeight <= height + 5) {
        return;
      }
      height++; // The coverage check counts the skipped blocks.
    }
  });
}

async function watchTables({ otherClient, recordEvent }, stream) {
  for await (const { height, records } of otherClient.watch({ prefix: KEY_PREFIX })) {
    const changes = records.keys
      .filter((key) => key.endsWith("/marks"))
      .map((key) => [key.split("/")[1], encodeMarks(records.getValue(key))]);
    recordEvent("watch", { stream, height, changes: Object.fromEntries(changes) });
  }
}

async function followOutcomes(context) {
  for await (const entry of context.otherClient.followOutcomes(context.outcomeCursor)) {
    const { cursor, height, name, number, outcome } = entry;
    const result = outcome.type === "finished" ? Buffer.from(outcome.value).toString() : undefined;
    context.recordEvent("outcome", { cursor, height, name, number, outcome: outcome.type, result });
    context.outcomeCursor = cursor;
  }
}

async function sampleLoad({ client, recordEvent }) {
  const leases = await client.listLeases();
  recordEvent("load", { matchCount: leases.reduce((sum, l) => sum + l.delegationCount, 0) });
}

/** Records the primary and the standby of each delegation that asked for one, once per height. */
async function pollPlacement(context, node) {
  const url = `${node.http}/v1/delegations?owner=${context.ownerId}&limit=1000`;
  const page = await fetchJson(url, 2000);
  if (!page || page.height <= context.placementHeight) return;
  context.placementHeight = page.height;
  const entries = page.delegations
    .filter((d) => d.standby_requested && d.ended_height === null)
    .map((d) => [d.number, [d.executor, d.standby]]);
  context.recordEvent("placement", {
    height: page.height,
    delegations: Object.fromEntries(entries),
  });
}

/** Returns tasks that run until `context.isDone` is set. */
export function startObservers(context) {
  const random = createRandom(`${context.seed}/readers`);
  const startReader = (intervalMs, readTable) =>
    repeatAction(context, intervalMs * Math.max(1, 48 / context.tableCount), async () => {
      const table = random.pick(context.currentTables);
      if (table) await readTable(table);
    });
  let streamCount = 0;
  return [
    ...context.cluster.ledgerNodes.flatMap((node) => [
      repeatAction(context, 50, () => pollStatus(context, node)),
      repeatAction(context, 350, () => pollPlacement(context, node)),
      ...[0, 1].map(() => startReader(50, (table) => readOverHttp(context, table, node))),
    ]),
    startReader(20, (table) => readOverSdk(context, table)),
    startReader(1000, (table) => readOverCommandLine(context, table)),
    auditBlocks(context),
    repeatAction(context, 100, () => watchTables(context, streamCount++)),
    repeatAction(context, 100, () => watchSecrets(context)),
    repeatAction(context, 100, () => followOutcomes(context)),
    repeatAction(context, 1000, () => sampleLoad(context)),
  ];
}

/** Records every table from every node, and every delegation, those of the background load too. */
export async function recordFinalState(context) {
  const { cluster, recordEvent } = context;
  const readNode = async (node) => {
    for (const table of context.tables) {
      await waitUntil(`a final read`, 60000, () => readOverHttp(context, table, node, true));
    }
  };
  await Promise.all(cluster.ledgerNodes.map(readNode));
  // A recovery that does not commit leaves its number unused, so a missing number is not the end.
  const maxGap = context.matches + 1000;
  let [nextNumber, highestNumber] = [1, 0];
  const readDelegations = async ({ http }) => {
    while (nextNumber <= highestNumber + maxGap) {
      const url = `${http}/v1/delegations/${nextNumber++}`;
      const body = await waitUntil(url, 60000, async () => {
        const response = await fetch(url);
        const body = await response.json();
        return (response.ok || response.status === 404) && body;
      });
      if (body.error) continue;
      const { number, origin, name, executor, state, reason, reassign, recovered } = body;
      highestNumber = Math.max(highestNumber, number);
      const { start_height: startHeight, ended_height: endedHeight } = body;
      const progress = { startHeight, endedHeight, sequence: body.committed_sequence };
      const identity = { number, origin, name, executor, reassign };
      recordEvent("delegation", { ...identity, state, reason, recovered, ...progress });
    }
  };
  await Promise.all(Array.from({ length: 20 }, (_, i) => readDelegations(cluster.voters[i % 5])));
  const cursor = context.outcomeCursor;
  await waitUntil("the end of the outcome feed", 60000, async () => {
    const page = await fetchJson(`${cluster.voters[0].http}/v1/outcomes?after=${cursor}`);
    return context.outcomeCursor >= page.next_cursor;
  });
}
