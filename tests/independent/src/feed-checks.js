/** The checks of P8, the feed of settled changes. They yield what `checks.js` does. */
import { isDeepStrictEqual } from "node:util";
import { MAIN_CONSUMER } from "./feeds.js";
import { groupBy, isActiveAt, listPairs } from "./history.js";
import { PLAYERS } from "./markets.js";
import { INITIAL_BALANCE, KEY_PREFIX } from "./table.js";

const isPresent = ({ value, held }) => value !== null || held > 0;
const getContents = ({ value, version, held }) => `${value} ${version} ${held}`;

/** The changes that the main consumer got, and the settled view that they give. */
class MainFeed {
  constructor(history) {
    const batches = history.getEvents("feed").filter((b) => b.consumer === MAIN_CONSUMER);
    this.lastHeight = batches.at(-1)?.to ?? 0;
    this.changes = batches.flatMap(({ changes }) => changes);
    this.changesByKey = groupBy(this.changes, ({ key }) => key);
    this.changesByHeight = groupBy(this.changes, ({ height }) => height);
  }

  /** The last change of each present record under `prefix`, up to `height`. */
  getView(prefix, height) {
    const changes = this.changesByKey
      .values()
      .filter(([{ key }]) => key.startsWith(prefix))
      .map((changes) => changes.findLast((change) => change.height <= height));
    return new Map(changes.filter((c) => c && isPresent(c)).map((change) => [change.key, change]));
  }

  listChanges(prefix, after, to) {
    const heights = Array.from({ length: to - after }, (_, offset) => after + 1 + offset);
    return heights.flatMap(this.changesByHeight.get).filter(({ key }) => key.startsWith(prefix));
  }
}

/** Returns the first pair of elements that differ, if there is one. */
function findDifference(actual, expected) {
  for (let index = 0; index < Math.max(actual.length, expected.length); index++) {
    const pair = { actual: actual[index], expected: expected[index] };
    if (!isDeepStrictEqual(pair.actual, pair.expected)) return pair;
  }
}

const describeView = (changes) =>
  changes.map((change) => `${change.key} ${getContents(change)} ${change.delegation}`).sort();

/** Every consumer gets the same changes, once, in order and in whole blocks, from either archive. */
export function* checkFeedOrder(history) {
  const feed = new MainFeed(history);
  for (const { consumer, prefix, after, to, changes } of history.getEvents("feed")) {
    const evidence = { consumer, after, to };
    if (after === undefined) {
      const expected = describeView([...feed.getView(prefix, to).values()]);
      const difference = to <= feed.lastHeight && findDifference(describeView(changes), expected);
      if (difference) yield ["the existing records are not the settled view", evidence, difference];
      continue;
    }
    if (to < after || changes.some(({ height }) => height <= after || height > to)) {
      yield ["a batch exceeds its heights", evidence];
    }
    const isOrdered = ([left, right]) =>
      left.height < right.height || (left.height === right.height && left.key !== right.key);
    if (![...listPairs(changes)].every(isOrdered)) yield ["a batch is out of order", evidence];
    const difference =
      to <= feed.lastHeight && findDifference(changes, feed.listChanges(prefix, after, to));
    if (difference) yield ["two consumers got different changes", evidence, difference];
  }
  for (const error of history.getEvents("feed_error")) {
    // A consumer that alternates between the archives may be ahead of one.
    if (!["unavailable", "height_not_reached"].includes(error.code)) yield ["a feed failed", error];
  }
  for (const { key, changes } of history.getEvents("key_history")) {
    const retained = changes.filter(({ height }) => height <= feed.lastHeight);
    const expected = feed.changesByKey.get(key).slice(0, retained.length);
    const difference = findDifference(retained, expected);
    if (difference) yield ["a key's history differs from the feed", key, difference];
  }
}

/** A copy equals the ledger in every unlocked record, and names the lineage of every locked one. */
export function* checkFeedCopies(history) {
  const feed = new MainFeed(history);
  const listings = history.getEvents("listing").filter(({ height }) => height <= feed.lastHeight);
  for (const { prefix, height, records } of listings) {
    const view = feed.getView(prefix, height);
    for (const key of new Set([...Object.keys(records), ...view.keys()])) {
      const [record, change] = [records[key], view.get(key)];
      const evidence = { key, height, record, change };
      if (record?.lock) {
        const { origin } = history.delegationsByNumber.get(record.lock);
        if (change && change.delegation !== origin) yield [`expected the lock ${origin}`, evidence];
      } else if (!record && change.delegation) {
        // A periodic checkpoint has deleted the record, unless its lineage holds nothing any more.
        const { name } = history.delegationsByNumber.get(change.delegation);
        const isHolding = (d) => isActiveAt(d, height) || history.isReservedAt(d, height);
        if (!history.allDelegationsByName.get(name).some(isHolding)) {
          yield ["the copy keeps a deleted record", evidence];
        }
      } else if (!record || !change || change.delegation) {
        yield ["the copy has other unlocked records than the ledger", evidence];
      } else if (getContents(record) !== getContents(change)) {
        yield ["the copy differs from the ledger", evidence];
      }
    }
  }
  const isListed = (t) => t.kind === "direct" && t.result?.height <= feed.lastHeight;
  for (const t of history.transactions.filter(isListed)) {
    const changes = feed.changesByKey.get(`${KEY_PREFIX}${t.table}/marks`);
    if (!changes.some(({ height }) => height === t.result.height)) {
      yield ["a direct write has no change", t];
    }
  }
}

/** After every block, a copy has each market's money and items, so it mixes no checkpoints. */
export function* checkFeedCheckpoints(history) {
  const marketPrefix = `${KEY_PREFIX}market-`;
  const changes = new MainFeed(history).changes.filter(({ key }) => key.startsWith(marketPrefix));
  const expected = `${PLAYERS.length * INITIAL_BALANCE} ${PLAYERS.map((p) => `item-${p}`)}`;
  for (const marketChanges of groupBy(changes, ({ key }) => key.split("/")[1]).values()) {
    const view = new Map();
    for (const block of groupBy(marketChanges, ({ height }) => height).values()) {
      block.forEach((change) => view.set(change.key, change));
      let total = 0;
      const items = [];
      for (const { value, held } of view.values()) {
        const bytes = Buffer.from(value ?? "", "base64");
        total += held + (bytes.length >= 8 ? Number(bytes.readBigUInt64LE()) : 0);
        if (bytes.toString().startsWith("item-")) items.push(bytes.toString());
      }
      if (`${total} ${items.sort()}` === expected) continue;
      yield ["a market's money or items are not conserved", { total, items }, block];
      break;
    }
  }
}

export function* checkFeedPrivacy(history) {
  const pattern = new RegExp(`^${KEY_PREFIX}(?:(secret/\\d+/\\d+)/hand|(show/\\d+/\\d+))/`);
  for (const change of new MainFeed(history).changes) {
    const [, secretName, showName] = pattern.exec(change.key) ?? [];
    const name = secretName ?? showName;
    if (name && !(history.outcomesByName.get(name)[0]?.height <= change.height)) {
      yield ["a change names a private record", change];
    }
  }
}
