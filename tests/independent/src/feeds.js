/** The recorded consumers of settled changes, and the anonymous listings with which their copies are compared. */
import { createHash } from "node:crypto";
import { repeatAction } from "./observers.js";
import { createRandom, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

/** The consumer with whose changes the checks compare those of all others. */
export const MAIN_CONSUMER = "main";
const MAX_PLAIN_BYTES = 32;
const LISTED_PREFIXES = ["market-", "escrow/", "secret/", "show/", "program/", "1."].map(
  (prefix) => KEY_PREFIX + prefix,
);

/** A short value in base64, and a long one as `#` and a digest. */
function encodeValue(bytes) {
  if (bytes === null) return null;
  if (bytes.length <= MAX_PLAIN_BYTES) return Buffer.from(bytes).toString("base64");
  return `#${createHash("md5").update(bytes).digest("base64")}`;
}

function encodeChange({ height, key, value, version, delegation, heldCredit, cause }) {
  const held = Number(heldCredit ?? 0);
  return { height, key, value: encodeValue(value), version, delegation, held, cause };
}

function encodeJsonChange(change) {
  const value = change.value === null ? null : Buffer.from(change.value, "base64");
  return encodeChange({ ...change, value, heldCredit: change.held_credit });
}

/** Returns the records by key, and the one height of all pages. */
export async function readListing(client, prefix) {
  const [records, heights] = [{}, new Set()];
  for await (const page of client.listRecords(prefix)) {
    heights.add(page.height);
    for (const key of page.keys) {
      records[key] = {
        ...{ value: encodeValue(page.getValue(key)), version: page.getVersion(key) },
        ...{ held: Number(page.getHeldCredit(key)), lock: page.getDelegation(key)?.number ?? null },
      };
    }
  }
  if (heights.size > 1) throw new Error(`The pages of ${prefix} have heights ${[...heights]}`);
  return { height: [...heights][0], records };
}

async function recordListing({ playerClient, recordEvent }, prefix) {
  const listing = await readListing(playerClient, prefix);
  return listing.height && recordEvent("listing", { prefix, ...listing });
}

/** Reads for `durationMs` after `position.height`, which it advances. Without one, it begins with the existing records. */
async function followChanges({ playerClient, recordEvent }, position, durationMs) {
  const { consumer, prefix } = position;
  const deadline = performance.now() + durationMs;
  let existing = [];
  try {
    for await (const batch of playerClient.followChanges(prefix, position.height)) {
      const changes = existing.concat(batch.changes.map(encodeChange));
      existing = batch.height === null ? changes : [];
      if (batch.height === null) continue;
      recordEvent("feed", { consumer, prefix, after: position.height, to: batch.height, changes });
      position.height = batch.height;
      if (performance.now() > deadline) return;
    }
  } catch (error) {
    recordEvent("feed_error", { consumer, code: error.code ?? String(error) });
  }
}

/** Reads one page from `archive`, and advances `position.height`. */
async function pollChanges({ recordEvent }, archive, position) {
  const { consumer, prefix, height: after } = position;
  const url = `${archive.http}/v1/changes?prefix=${prefix}&after=${after}`;
  const page = await fetch(url, { signal: AbortSignal.timeout(5000) })
    .then((response) => response.json())
    .catch(() => undefined);
  if (page?.error) recordEvent("feed_error", { consumer, code: page.error.code, after });
  if (!page || page.error) return;
  const changes = page.changes.map(encodeJsonChange);
  recordEvent("feed", { consumer, prefix, after, to: page.next_height, changes });
  position.height = page.next_height;
}

async function recordKeyHistory({ playerClient, recordEvent }, key) {
  const changes = [];
  for await (const change of playerClient.readHistory(key)) changes.push(encodeChange(change));
  recordEvent("key_history", { key, changes });
}

/** The consumers of one run, which must start before any record under `KEY_PREFIX` exists. */
export class Feeds {
  constructor(context, startHeight) {
    Object.assign(this, { context, startHeight });
    this.main = { consumer: MAIN_CONSUMER, prefix: KEY_PREFIX, height: startHeight };
  }

  /** Returns tasks that run until `context.isDone` is set. */
  start() {
    const { context, startHeight } = this;
    const random = createRandom(`${context.seed}/feeds`);
    const createPosition = (consumer, height) => ({ consumer, prefix: LISTED_PREFIXES[0], height });
    const alternating = createPosition("alternating", startHeight);
    let lateCount = 0;
    return [
      repeatAction(context, 100, async () => {
        await followChanges(context, this.main, 5000 + random.drawInteger(20000));
        await sleep(random.pick([0, 0, 0, 20000]));
      }),
      repeatAction(context, 3000, () => {
        const prefix = random.pick(LISTED_PREFIXES);
        return followChanges(context, { consumer: `late/${lateCount++}`, prefix }, 3000);
      }),
      repeatAction(context, 300, () =>
        pollChanges(context, random.pick(context.cluster.archives), alternating),
      ),
      repeatAction(context, 1500, () => recordListing(context, random.pick(LISTED_PREFIXES))),
      repeatAction(context, 1000, async () => {
        const table = random.pick(context.tables);
        if (table) await recordKeyHistory(context, table.marksKey);
      }),
    ];
  }

  /** Lists everything, and reads each archive's whole history up to that listing. */
  async recordFinalState() {
    const { context, startHeight } = this;
    const { height } = await waitUntil("a listing", 60000, () =>
      recordListing(context, KEY_PREFIX),
    );
    await waitUntil(`the changes up to ${height}`, 120000, () => this.main.height >= height);
    for (const archive of context.cluster.archives) {
      const position = { consumer: archive.name, prefix: KEY_PREFIX, height: startHeight };
      await waitUntil(`the history of ${archive.name}`, 120000, async () => {
        await pollChanges(context, archive, position);
        return position.height >= height;
      });
    }
  }
}
