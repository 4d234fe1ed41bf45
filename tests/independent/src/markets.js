/**
 * A market is a set of wallets and items that concurrent matches share, and that one listing returns
 * whole. A match takes fees, adds and releases a player's keys, creates and deletes records under its
 * prefix, and pays a prize and a rake. Each step leaves a record, so a listing names what it contains.
 *
 * | Key | Value |
 * | `wallet/P`, `treasury`, `bag/P` | A balance; player P's item, if it has one |
 * | `pool/M` | The entry fees of match M, and at offset 8 the number of its transactions |
 * | `stake/M/P` | The fee that P paid to join M. It is present from the addition of P's keys on. |
 * | `arena/M/unit/N` | Present only directly after the Nth transaction |
 * | `arena/M/item/P`, `arena/M/tip/P` | P's item while it is in play; what P paid when it left |
 */
import { Transaction } from "@leasehold/client";
import { endName, isSubscribed, RECOVERY_TERMS, startName, trackFinalKeys } from "./names.js";
import { createRandom, fetchJson, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { INITIAL_BALANCE, KEY_PREFIX } from "./table.js";

export const PLAYERS = [0, 1, 2, 3, 4, 5, 6, 7];
export const [STAKE, TIP, RAKE] = [1009, 101, 7];
const ENDINGS = ["finish", "finish", "finish", "abandon", "time_out"];
const CONCURRENT_MATCH_COUNT = 3;
const MATCH_COUNT = 12;

class MarketMatch {
  #joinedPlayers = new Set();
  #pending = [];

  constructor(context, market, match, random) {
    Object.assign(this, { context, market, match, random, name: `market/${market.id}/${match}` });
    this.poolKey = this.#getKey("pool", match);
    this.ending = random.pick(ENDINGS);
    const [winner, ...payers] = random.shuffle(PLAYERS).slice(0, 3);
    this.winner = winner;
    this.fees = payers.map((player) => ({ player, amount: 100 + random.drawInteger(900) }));
  }

  #getKey(...parts) {
    return this.market.prefix + parts.join("/");
  }

  #getArenaKey(...parts) {
    return this.#getKey("arena", this.match, ...parts);
  }

  async run() {
    const { context, name, match, winner, fees, poolKey } = this;
    context.recordEvent("market_match", { market: this.market.id, name, match, winner, fees });
    const handle = await startName(context.client, name, {
      ...{ keys: [poolKey], prefixes: [this.#getArenaKey("")], autoResume: true },
      subscribe: isSubscribed(name),
      ...this.random.pick(RECOVERY_TERMS),
      durationMs: this.ending === "time_out" ? 6000 : 600000,
      fees: fees.map(({ player, amount }) => ({
        ...{ source: this.#getKey("wallet", player), target: poolKey, amount },
      })),
    });
    const recordFinalKeys = handle && trackFinalKeys(context, name, handle);
    if (handle) await this.#play(handle);
    await endName(context, name, poolKey);
    await Promise.all(this.#pending);
    await recordFinalKeys?.();
    handle?.close();
  }

  async #play(handle) {
    let isClosed = false;
    handle.closed.then(() => (isClosed = true));
    const stepCount = this.ending === "time_out" ? 60 : 15 + this.random.drawInteger(30);
    for (let step = 0; step < stepCount && !isClosed && !this.context.isStopping; step++) {
      if (step % 6 === 0) this.#pending.push(this.#addPlayer(handle).catch(ignoreRefusal));
      await Promise.all([this.#applyStep(handle).catch(ignoreRefusal), sleep(200)]);
    }
    if (this.ending !== "finish") return;
    // This addition races with the final checkpoint.
    this.#pending.push(this.#addPlayer(handle).catch(ignoreRefusal));
    const total = this.fees.reduce((sum, { amount }) => sum + amount, 0);
    const payout = new Transaction()
      .credit(this.poolKey, this.#getKey("wallet", this.winner), total - RAKE)
      .credit(this.poolKey, this.#getKey("treasury"), RAKE);
    handle.acknowledgeRollback();
    const code = await handle.finish(payout).then(
      () => "committed",
      (error) => error.code,
    );
    this.context.recordEvent("market_finish", { name: this.name, code });
  }

  async #addPlayer(handle) {
    const player = this.random.pick(PLAYERS);
    if (this.#joinedPlayers.has(player)) return;
    this.#joinedPlayers.add(player);
    const [source, target] = [this.#getKey("wallet", player), this.#getStakeKey(player)];
    const code = await handle
      .addKeys([source, target, this.#getKey("bag", player)], {
        fees: [{ source, target, amount: STAKE }],
      })
      .then(
        () => "ok",
        (error) => error.code,
      );
    this.context.recordEvent("market_join", { name: this.name, player, code });
  }

  #getStakeKey(player) {
    return this.#getKey("stake", this.match, player);
  }

  /** Replaces the unit. It may also move a player's item into play, or let that player leave. */
  async #applyStep(handle) {
    handle.acknowledgeRollback();
    const state = await handle.read();
    const count = state.getInteger(this.poolKey, 8);
    const transaction = new Transaction()
      .expectValue(this.poolKey, state.getValue(this.poolKey))
      .add(this.poolKey, 1, 8)
      .delete(this.#getArenaKey("unit", count))
      .put(this.#getArenaKey("unit", count + 1n), "unit");
    const moveItem = (source, target) => {
      const item = state.keys.includes(source) && state.getValue(source);
      if (item) transaction.expectValue(source, item).delete(source).put(target, item);
    };
    const player = this.random.pick(PLAYERS);
    const [walletKey, bagKey] = [this.#getKey("wallet", player), this.#getKey("bag", player)];
    const itemKey = this.#getArenaKey("item", player);
    if (state.keys.includes(bagKey) && this.random.pick([true, false])) {
      moveItem(bagKey, itemKey);
    } else if (state.keys.includes(bagKey)) {
      moveItem(itemKey, bagKey);
      transaction.transfer(walletKey, this.#getArenaKey("tip", player), TIP);
      transaction.release(walletKey).release(bagKey);
    }
    this.#pending.push((await handle.apply(transaction)).committed.catch(ignoreRefusal));
  }
}

async function createMarket({ client }, id) {
  const prefix = `${KEY_PREFIX}market-${id}/`;
  const treasuryKey = `${prefix}treasury`;
  const setup = new Transaction().expectAbsent(treasuryKey).put(treasuryKey, new Uint8Array(8));
  for (const player of PLAYERS) {
    setup.add(`${prefix}wallet/${player}`, INITIAL_BALANCE);
    setup.put(`${prefix}bag/${player}`, `item-${player}`);
  }
  for (let match = 0; match < MATCH_COUNT; match++) {
    setup.put(`${prefix}pool/${match}`, new Uint8Array(16));
  }
  await waitUntil(`the creation of market ${id}`, 180000, async () => {
    await client.write(setup).catch(ignoreRefusal);
    return (await client.read([treasuryKey])).getValue(treasuryKey);
  });
  return { id, prefix };
}

function decodeRecord({ value, held_credit: heldCredit, delegation, sequence }) {
  const bytes = Buffer.from(value, "base64");
  const getInteger = (offset) =>
    bytes.length >= offset + 8 ? Number(bytes.readBigUInt64LE(offset)) : undefined;
  return {
    value: getInteger(0) ?? bytes.toString(),
    count: getInteger(8),
    held: heldCredit && Number(heldCredit),
    lock: delegation === null ? undefined : `${delegation}.${sequence}`,
  };
}

async function listMarket({ cluster, recordEvent }, { id, prefix }, random, isFinal) {
  const { http } = random.pick(cluster.voters);
  const page = await fetchJson(`${http}/v1/records/list?prefix=${prefix}&limit=1000`, 2000);
  if (!page) return;
  const entries = page.records.map((r) => [r.key.slice(prefix.length), decodeRecord(r)]);
  const records = Object.fromEntries(entries);
  return recordEvent("market", { market: id, height: page.height, records, isFinal });
}

/** Ends once `context.isStopping` is set and every match has its outcome. */
export async function runMarkets(context, workerIndex) {
  const random = createRandom(`${context.seed}/markets/${workerIndex}`);
  for (let marketIndex = 0; !context.isStopping; marketIndex++) {
    const market = await createMarket(context, `${workerIndex}.${marketIndex}`);
    let [nextMatch, hasEnded] = [0, false];
    const runMatches = async () => {
      while (nextMatch < MATCH_COUNT && !context.isStopping) {
        await new MarketMatch(context, market, nextMatch++, random).run();
      }
    };
    const readMarket = async () => {
      while (!hasEnded) await Promise.all([listMarket(context, market, random), sleep(300)]);
    };
    const matches = Promise.all(Array.from({ length: CONCURRENT_MATCH_COUNT }, runMatches));
    await Promise.all([matches.finally(() => (hasEnded = true)), readMarket()]);
    await waitUntil("a final listing", 180000, () => listMarket(context, market, random, true));
  }
}
