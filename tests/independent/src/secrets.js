/**
 * Matches with two private records, `hand/0` and `hand/1`, whose values name their match and index. A
 * player may read only the first. Every answer to a reader is searched for such values.
 */
import { Transaction } from "@leasehold/client";
import { endName, RECOVERY_TERMS, startName } from "./names.js";
import { createRandom, fetchJson, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

const STEP_COUNT = 50;

/**
 * Records the private values in `values`. Without a `height`, a later linearizable one bounds the
 * height of the answer from above.
 */
async function recordAnswer({ client, recordEvent }, reader, source, values, height) {
  const text = Buffer.concat(values.filter(Boolean)).toString("latin1");
  const matches = [...text.matchAll(/<(secret\/\d+\/\d+) (\d)>/g)];
  const hands = matches.map(([, name, index]) => ({ name, index: Number(index) }));
  if (hands.length > 0) height ??= await waitUntil("a height", 180000, () => client.getHeight());
  recordEvent("private_answer", { reader, source, hands, height });
}

const decodeBase64 = (text) => text && Buffer.from(text, "base64");

/** Sends one request over HTTP, with `token` unless the reader is anonymous. */
async function probeLedger(context, { keys, prefix, random }, number, reader, token) {
  const node = random.pick(context.cluster.ledgerNodes);
  const paths = {
    read: `records?key=${keys.join("&key=")}`,
    listing: `records/list?prefix=${prefix}`,
    checkpoint: `delegations/${number}/checkpoint`,
  };
  const source = random.pick(Object.keys(paths));
  const body = await fetchJson(`${node.http}/v1/${paths[source]}`, 2000, token);
  const values = body?.records.map(({ value }) => decodeBase64(value));
  if (body) await recordAnswer(context, reader, source, values, body.height);
}

/** The block of a `delegate` has the values in clear, unlike a checkpoint's delta. */
async function probeBlock(context, { name, random }) {
  const { http } = random.pick(context.cluster.ledgerNodes);
  const query = `owner=${context.ownerId}&name=${name}`;
  const delegation = await fetchJson(`${http}/v1/named-delegation?${query}`, 2000);
  const block = delegation && (await fetchJson(`${http}/v1/blocks/${delegation.start_height}`));
  const values = block?.transactions.map(({ raw }) => decodeBase64(raw));
  if (block) await recordAnswer(context, "anonymous", "block", values);
}

function writeHands({ name, keys }, step) {
  const [, ...handKeys] = keys;
  const transaction = new Transaction();
  handKeys.forEach((key, index) => transaction.put(key, `<${name} ${index}>${step}`));
  return transaction;
}

async function playMatch(context, match, owner, pending) {
  const [tableKey, ownKey] = match.keys;
  const rules = [{ allow: "increase", keys: [tableKey] }];
  const token = owner.issueToken(1, { readable: [tableKey, ownKey], rules });
  const player = await context.playerClient.join(token, { subscribe: true }).catch(ignoreRefusal);
  player?.addListener(({ type, state }) => {
    if (state) pending.push(recordAnswer(context, "player", type, state.values));
  });
  pending.push(probeBlock(context, match));
  for (let step = 0; step < STEP_COUNT && !context.isStopping; step++) {
    const { number } = owner.assignment;
    [owner, player].forEach((handle) => handle?.acknowledgeRollback());
    pending.push(
      owner.apply(writeHands(match, step)).catch(ignoreRefusal),
      player?.apply(new Transaction().add(tableKey, 1)).catch(ignoreRefusal),
      step % 2 === 0
        ? probeLedger(context, match, number, "anonymous")
        : probeLedger(context, match, number, "player", token),
    );
    await sleep(200);
  }
  return player;
}

/** Ends once `context.isStopping` is set and every match has its outcome. */
export async function runSecrets(context, workerIndex) {
  const random = createRandom(`${context.seed}/secrets/${workerIndex}`);
  for (let round = 0; !context.isStopping; round++) {
    const name = `secret/${workerIndex}/${round}`;
    const prefix = `${KEY_PREFIX}${name}/`;
    const keys = ["table", "hand/0", "hand/1"].map((key) => prefix + key);
    const match = { name, prefix, keys, random };
    const owner = await startName(context.client, name, {
      ...{ keys, privatePrefixes: [`${prefix}hand/`], transaction: writeHands(match, 0) },
      ...{ autoResume: true, ...random.pick(RECOVERY_TERMS) },
    });
    const pending = [];
    const player = owner && (await playMatch(context, match, owner, pending));
    await endName(context, name, keys[0]);
    await Promise.all(pending);
    [owner, player].forEach((handle) => handle?.close());
    const { values } = await waitUntil(`a read of ${name}`, 180000, () =>
      context.playerClient.read(keys),
    );
    if (owner) context.recordEvent("published", { name, isPublic: values.slice(1).every(Boolean) });
  }
}

/** Watches all of these matches without a key or a token, until the stream fails. */
export async function watchSecrets(context) {
  const blocks = context.playerClient.watch({ prefix: `${KEY_PREFIX}secret/` });
  for await (const { height, records } of blocks) {
    await recordAnswer(context, "anonymous", "watch", records.values, height);
  }
}
