/**
 * The game server: accounts, the shop, and the seats of each match. It has the owner's key. The
 * program plays the match and pays the winner, and the ledger refunds a match that never finishes.
 */

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import {
  EndedError,
  LeaseholdError,
  Transaction,
  type Client,
  type Delegation,
  type LockOptions,
} from "@leasehold/client";
import {
  decodeWorld,
  encodeEmptySeat,
  ENTRY_FEE,
  getMatchPrefix,
  getWalletKey,
  HOUSE,
  isDefeated,
  SPECTATOR_DELAY_MS,
  SWORD_KEY,
  SWORD_PRICE,
  TICK_MS,
  type Broadcast,
  type Session,
} from "./records.js";

const NAMES = ["Ada", "Bo", "Cy", "Di", "Eli", "Fay", "Gus", "Hal"];
const MAX_SEATS = 4;
const GIFT = 100;
const HOUSE_FUNDS = 1_000_000_000;
/** A match that has not finished by then times out, which returns its fees. */
const MATCH_DURATION_MS = 10 * 60_000;
/** Four full armies need more than the default. */
const CALL_FUEL = 3_000_000;
/** Commands and chat share these, so one player cannot flood the others. */
const PLAYER_RATES = { transactionsPerSecond: 50, bytesPerSecond: 2048 };
/** The page polls every 400 ms, so a player who is silent for this long has closed the tab. */
const PRESENCE_TIMEOUT_MS = 5000;
const RELEASE_TIMEOUT_MS = 10_000;
const RELEASE_POLL_INTERVAL_MS = 100;
const SWORD_LOCK_MESSAGE = "The sword is locked in a match.";
const RETRY_DELAY_MS = 400;
const MAX_BROADCASTS = 20;
/** The archive keeps a recording this long by default. */
const REPLAY_VALIDITY_MS = 7 * 24 * 3_600_000;
/** The errors of a retry that say nothing about the first attempt. */
const INCONCLUSIVE_CODES = ["outcome_unknown", "unavailable", "overloaded", "expired"];
/** The errors of a join that lost the race with the match's end, and charged nothing. */
const LATE_JOIN_CODES = ["join_refunded", "stale_delegation", "ending"];

/** A refusal whose message is for the player. */
export class GameError extends Error {}

export interface Player {
  secret: string;
  name: string;
  /** The `performance.now()` of the player's last request. */
  seenAt: number;
  /** The players of one lobby share this array. Nothing is charged or locked before the start. */
  lobby?: Player[];
  seat?: { match: Match; slot: number; token: string };
  result?: string;
}

interface Match {
  name: string;
  handle: Delegation;
  /** By slot, from 1. */
  playerNames: string[];
}

const hasCode = (error: unknown, codes: string[]): boolean =>
  error instanceof LeaseholdError && codes.includes(error.code);

/** A request to a match that has lost its executor would delay the changes of all players. */
const isConnected = (handle: Delegation): boolean => handle.connectionState === "connected";

/** Repeats an idempotent `request` after `outcome_unknown`, so that every paid fee has its seat. */
async function retryUntilKnown<T>(request: () => Promise<T>): Promise<T> {
  for (let codes = ["outcome_unknown"]; ; codes = INCONCLUSIVE_CODES) {
    try {
      return await request();
    } catch (error) {
      if (!hasCode(error, codes)) throw error;
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/** Without `playerName`, the text is for spectators. */
function describeOutcome(reason: Error, playerName?: string): string {
  if (!(reason instanceof EndedError)) return reason.message;
  const continuation = reason.delegation.end?.continuation;
  const outcome = continuation?.type === "terminal" ? continuation.value : undefined;
  const refund = playerName === undefined ? "" : ", and your fee was returned";
  if (outcome?.type !== "finished") return `The match was cancelled${refund}.`;
  const winner = new TextDecoder().decode(outcome.value);
  if (winner === "") return `The match is a draw${refund}.`;
  return winner === playerName
    ? "You won, and the prize is in your wallet."
    : `${winner} won the match.`;
}

function removeFromLobby(player: Player): void {
  player.lobby?.splice(player.lobby.indexOf(player), 1);
  player.lobby = undefined;
}

export class Game {
  /** The latest matches, newest first. */
  readonly broadcasts: Broadcast[] = [];
  readonly #players = new Map<string, Player>();
  readonly #matches = new Set<Match>();
  /** Joins and trades run one at a time, so a checked balance or a free slot stays valid. */
  #lastChange: Promise<unknown> = Promise.resolve();

  private constructor(
    private readonly client: Client,
    private readonly program: string,
  ) {}

  static async start(client: Client, module: Uint8Array): Promise<Game> {
    await client.write(
      new Transaction().put(SWORD_KEY, HOUSE).add(getWalletKey(HOUSE), HOUSE_FUNDS),
    );
    return new Game(client, await client.deployProgram(module));
  }

  /** Returns the player with `secret`, or a new one. */
  async findPlayer(secret: string): Promise<Player> {
    const known = this.#players.get(secret);
    if (known) return Object.assign(known, { seenAt: performance.now() });
    const { size } = this.#players;
    const suffix = size < NAMES.length ? "" : String(Math.floor(size / NAMES.length) + 1);
    const name = `${NAMES[size % NAMES.length] ?? ""}${suffix}`;
    const player = { secret: secret || randomUUID(), name, seenAt: performance.now() };
    this.#players.set(player.secret, player);
    await this.client.write(new Transaction().add(getWalletKey(player.name), GIFT));
    return player;
  }

  /** Removes the players of closed tabs from their lobbies, so that no match charges them. */
  removeAbsentPlayers(): Promise<void> {
    return this.#serializeChange(() => {
      for (const player of this.#players.values())
        if (performance.now() - player.seenAt > PRESENCE_TIMEOUT_MS) removeFromLobby(player);
    });
  }

  describeSession({ secret, name, lobby, seat, result }: Player): Session {
    const match = seat && { name: seat.match.name, slot: seat.slot, token: seat.token };
    return { secret, name, lobby: lobby?.map((member) => member.name), match, result };
  }

  /** Joins the players who wait, or else a running match with a free slot, or else a new lobby. */
  async joinMatch(player: Player): Promise<void> {
    await this.#waitForSwordRelease([player]);
    return this.#serializeChange(async () => {
      const { name, seat } = player;
      if (player.lobby) return;
      if (seat && !(await this.#isOutOfMatch(seat.match, seat.slot))) return;
      await this.#checkBalance(name, ENTRY_FEE, "That costs");
      const lobbies = [...this.#players.values()].map(({ lobby }) => lobby);
      const lobby = lobbies.find((members) => members && members.length < MAX_SEATS);
      const match = [...this.#matches].find(
        ({ handle, playerNames }) =>
          isConnected(handle) && playerNames.length < MAX_SEATS && !playerNames.includes(name),
      );
      if (!lobby && match && (await this.#joinRunningMatch(player, match))) return;
      player.seat = player.result = undefined;
      (player.lobby = lobby ?? []).push(player);
    });
  }

  leaveLobby(player: Player): Promise<void> {
    return this.#serializeChange(() => {
      if (player.seat) throw new GameError("The match has already started.");
      removeFromLobby(player);
    });
  }

  /** A player who is alone plays against the house. */
  async startMatch(player: Player): Promise<void> {
    await this.#waitForSwordRelease(player.lobby ?? []);
    return this.#serializeChange(async () => {
      const { lobby, seat } = player;
      if (seat) return; // Another player of the lobby has started it.
      if (!lobby) throw new GameError("You are in no lobby.");
      const names = lobby.map(({ name }) => name);
      const match = await this.#createMatch(names.length > 1 ? names : [...names, HOUSE]);
      for (const member of lobby) this.#assignSeat(member, match);
    });
  }

  /** Buys from the house or sells to it. The guards of `update` keep a trade from being paid twice. */
  async tradeSword(player: Player, isBuying: boolean): Promise<void> {
    await this.#waitForSwordRelease([player]);
    return this.#serializeChange(async () => {
      const { name, lobby } = player;
      if (isBuying && lobby)
        await this.#checkBalance(name, SWORD_PRICE + ENTRY_FEE, "With the entry fee, that costs");
      // A delegation that has reverted no longer locks the sword, and a write would abandon it.
      const isLocked = (await this.client.read([SWORD_KEY])).getDelegation(SWORD_KEY) !== null;
      if (isLocked || this.#isSwordInMatch()) throw new GameError(SWORD_LOCK_MESSAGE);
      const [seller, buyer] = isBuying ? [HOUSE, name] : [name, HOUSE];
      await this.client.update([SWORD_KEY], (records, transaction) => {
        const owner = records.getText(SWORD_KEY);
        if (owner !== seller) throw new GameError(`The sword belongs to ${owner ?? "nobody"}.`);
        transaction
          .put(SWORD_KEY, buyer)
          .transfer(getWalletKey(buyer), getWalletKey(seller), SWORD_PRICE);
      });
    });
  }

  async refillWallet({ name }: Player): Promise<void> {
    const wallet = getWalletKey(name);
    await this.client.update([wallet], (records, transaction) => {
      if (records.getInteger(wallet) >= ENTRY_FEE)
        throw new GameError("You can still pay the fee.");
      transaction.add(wallet, GIFT);
    });
  }

  #serializeChange(change: () => Promise<void> | void): Promise<void> {
    const result = this.#lastChange.then(change);
    this.#lastChange = result.catch(() => undefined);
    return result;
  }

  async #checkBalance(name: string, cost: number, messageStart: string): Promise<void> {
    const wallet = getWalletKey(name);
    const balance = (await this.client.read([wallet])).getInteger(wallet);
    if (balance < cost)
      throw new GameError(
        `${messageStart} ${String(cost)} coins, and you have ${String(balance)}.`,
      );
  }

  async #isOutOfMatch({ handle }: Match, slot: number): Promise<boolean> {
    // A read fails if the match has just ended, and the subscription then has its last state.
    const world = decodeWorld(
      isConnected(handle) ? await handle.read().catch(() => handle.state) : handle.state,
    );
    return world.isFinished || isDefeated(world, slot);
  }

  #isSwordInMatch(): boolean {
    const worlds = [...this.#matches].map(({ handle }) => decodeWorld(handle.state));
    return worlds.some(({ isFinished, swordOwner }) => !isFinished && swordOwner !== undefined);
  }

  /**
   * The last match of a sword that one of `players` owns may have yet to commit its release. This
   * runs before `#serializeChange`, so that the wait delays no other player.
   */
  async #waitForSwordRelease(players: Player[]): Promise<void> {
    const deadline = performance.now() + RELEASE_TIMEOUT_MS;
    while (!this.#isSwordInMatch() && performance.now() < deadline) {
      const records = await this.client.read([SWORD_KEY]);
      const isOwned = players.some(({ name }) => name === records.getText(SWORD_KEY));
      if (!isOwned || records.getDelegation(SWORD_KEY) === null) return;
      await sleep(RELEASE_POLL_INTERVAL_MS);
    }
  }

  /** Each seat's record holds its fee. The wallets stay unlocked, and a player's sword does not. */
  async #describeSeats(
    matchName: string,
    firstSlot: number,
    names: string[],
  ): Promise<LockOptions & { keys: string[] }> {
    const transaction = new Transaction();
    const fees = names.map((name, index) => {
      const target = `${getMatchPrefix(matchName)}seat/${String(firstSlot + index)}`;
      transaction.put(target, encodeEmptySeat(name));
      return { source: getWalletKey(name), target, amount: ENTRY_FEE };
    });
    const keys = fees.map(({ target }) => target);
    const records = await this.client.read([SWORD_KEY]);
    const swordOwner = records.getText(SWORD_KEY) ?? HOUSE;
    if (swordOwner !== HOUSE && names.includes(swordOwner) && !this.#isSwordInMatch()) {
      if (records.getDelegation(SWORD_KEY) !== null) throw new GameError(SWORD_LOCK_MESSAGE);
      transaction.expectValue(SWORD_KEY, swordOwner);
      keys.push(SWORD_KEY);
    }
    return { keys, transaction, fees };
  }

  /** Returns false if the match ended first. */
  async #joinRunningMatch(player: Player, match: Match): Promise<boolean> {
    const { name, handle, playerNames } = match;
    const { keys, ...options } = await this.#describeSeats(name, playerNames.length + 1, [
      player.name,
    ]);
    try {
      await retryUntilKnown(() => handle.addKeys(keys, options));
    } catch (error) {
      if (hasCode(error, LATE_JOIN_CODES)) return false;
      // An earlier attempt has paid for the seat, and the match has since ended or released the sword.
      if (!hasCode(error, ["already_added"])) throw error;
    }
    playerNames.push(player.name);
    this.#assignSeat(player, match);
    return true;
  }

  /** The token allows inputs and chat on the player's slot, and hides the armies of the other slots. */
  #assignSeat(player: Player, match: Match): void {
    const slot = match.playerNames.indexOf(player.name) + 1;
    const prefix = getMatchPrefix(match.name);
    const { keys, prefixes } = describePublicRecords(prefix);
    const readable = { keys, prefixes: [...prefixes, `${prefix}army/${String(slot)}/`] };
    const rights = { mayCall: true, maySend: true, readable };
    const token = match.handle.issueToken(slot, { ...rights, ...PLAYER_RATES });
    player.seat = { match, slot, token };
    player.lobby = player.result = undefined;
    void match.handle.closed.then((reason) => {
      if (player.seat?.match !== match) return;
      player.seat = undefined;
      player.result = describeOutcome(reason, player.name);
    });
  }

  async #createMatch(playerNames: string[]): Promise<Match> {
    const name = `match/${randomUUID().slice(0, 8)}`;
    const prefix = getMatchPrefix(name);
    const { keys, ...options } = await this.#describeSeats(name, 1, playerNames);
    const handle = await retryUntilKnown(() =>
      this.client.delegate(name, {
        ...options,
        keys: [`${prefix}game`, ...keys],
        privatePrefixes: [`${prefix}army/`], // The ledger's public reads omit the armies.
        public: describePublicRecords(prefix),
        temporary: [`${prefix}army/`], // The ledger deletes them, however the match ends.
        program: this.program,
        fuel: CALL_FUEL,
        tickMs: TICK_MS,
        durationMs: MATCH_DURATION_MS,
        standby: true, // One executor's failure loses nothing.
        reassign: true, // After the failure of both, the match continues from its last checkpoint.
        record: true, // For the delayed view and the replay.
        autoResume: true,
        subscribe: true,
      }),
    );
    const match = { name, handle, playerNames };
    this.#matches.add(match);
    const terms = { delayMs: SPECTATOR_DELAY_MS, validityMs: REPLAY_VALIDITY_MS };
    const broadcast: Broadcast = { name, playerNames, token: handle.issueObserverToken(terms) };
    this.broadcasts.unshift(broadcast);
    this.broadcasts.splice(MAX_BROADCASTS);
    void handle.closed.then((reason) => {
      this.#matches.delete(match);
      broadcast.result = describeOutcome(reason);
    });
    // The server keeps no state of the battle, so a rollback needs no repair.
    handle.addListener((event) => {
      if (event.type === "rolled_back") handle.acknowledgeRollback();
    });
    return match;
  }
}

function describePublicRecords(prefix: string): { keys: string[]; prefixes: string[] } {
  return { keys: [`${prefix}game`, SWORD_KEY], prefixes: [`${prefix}seat/`] };
}
