/**
 * The game server: accounts, the shop, and the seats of each match. It has the owner's key. The
 * program plays the match and pays the winner, and the ledger refunds a match that never finishes.
 */

import { randomUUID } from "node:crypto";
import {
  EndedError,
  Transaction,
  type Client,
  type Delegation,
  type LockOptions,
} from "@leasehold/client";
import {
  Command,
  describeOutcome,
  encodeEmptySeat,
  ENTRY_FEE,
  getMatchPrefix,
  getWalletKey,
  HOUSE,
  SWORD_KEY,
  SWORD_PRICE,
  TICK_MS,
  type Session,
} from "./records.js";

const NAMES = ["Ada", "Bo", "Cy", "Di", "Eli", "Fay", "Gus", "Hal"];
const MAX_SEATS = 4;
const GIFT = 100;
const HOUSE_FUNDS = 1_000_000_000;
/** A lobby that nobody starts times out after this long, which returns its fees. */
const MATCH_DURATION_MS = 10 * 60_000;

/** A refusal whose message is for the player. */
export class GameError extends Error {}

export interface Player {
  secret: string;
  name: string;
  match?: Match;
  result?: string;
}

interface Match {
  name: string;
  handle: Delegation;
  /** By slot, from 1. */
  playerNames: string[];
  hasSword: boolean;
}

export class Game {
  readonly #players = new Map<string, Player>();
  /** The match that new players join. */
  #lobby?: Match;
  /** The lobby's changes run one at a time, so nobody pays into a match that has started. */
  #lobbyChange: Promise<unknown> = Promise.resolve();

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
    if (known) return known;
    const { size } = this.#players;
    const suffix = size < NAMES.length ? "" : String(Math.floor(size / NAMES.length) + 1);
    const player = { secret: randomUUID(), name: `${NAMES[size % NAMES.length] ?? ""}${suffix}` };
    this.#players.set(player.secret, player);
    await this.client.write(new Transaction().add(getWalletKey(player.name), GIFT));
    return player;
  }

  /** The token allows only inputs to the program, on the player's own slot. */
  describeSession({ secret, name, match, result }: Player): Session {
    if (!match) return { secret, name, result };
    const slot = match.playerNames.indexOf(name) + 1;
    const token = match.handle.issueToken(slot, { mayCall: true });
    return { secret, name, match: { name: match.name, slot, token } };
  }

  joinMatch(player: Player): Promise<void> {
    return this.#changeLobby(async () => {
      if (player.match) return;
      const lobby = this.#lobby?.playerNames.length === MAX_SEATS ? undefined : this.#lobby;
      player.match = lobby
        ? await this.#addSeat(lobby, player.name)
        : await this.#createMatch(player.name);
    });
  }

  /** A player who is alone plays against the house. */
  startMatch({ match }: Player): Promise<void> {
    return this.#changeLobby(async () => {
      if (!match) throw new GameError("You are in no match.");
      if (match.playerNames.length === 1) await this.#addSeat(match, HOUSE);
      await match.handle.extend(MATCH_DURATION_MS);
      const { committed } = await match.handle.call(Uint8Array.of(Command.Start));
      if (this.#lobby === match) this.#lobby = undefined;
      match.handle.requestCheckpoint();
      await committed;
    });
  }

  cancelMatch({ match }: Player): Promise<void> {
    return this.#changeLobby(async () => {
      // The program creates this record when the battle starts.
      if (!match || (await match.handle.read()).getValue(`${getMatchPrefix(match.name)}game`))
        throw new GameError("Only a match that has not started can be cancelled.");
      await match.handle.abandon();
      await match.handle.closed;
    });
  }

  /** Buys from the house or sells to it. The guards of `update` keep a trade from being paid twice. */
  async tradeSword(player: Player, isBuying: boolean): Promise<void> {
    // A delegation that has reverted no longer locks the sword, and a write would abandon it.
    if (player.match?.hasSword)
      throw new GameError("The sword stays in your match until that ends.");
    const [seller, buyer] = isBuying ? [HOUSE, player.name] : [player.name, HOUSE];
    await this.client.update([SWORD_KEY], (records, transaction) => {
      const owner = records.getText(SWORD_KEY);
      if (owner !== seller) throw new GameError(`The sword belongs to ${owner ?? "nobody"}.`);
      transaction
        .put(SWORD_KEY, buyer)
        .transfer(getWalletKey(buyer), getWalletKey(seller), SWORD_PRICE);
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

  #changeLobby(change: () => Promise<void>): Promise<void> {
    const result = this.#lobbyChange.then(change);
    this.#lobbyChange = result.catch(() => undefined);
    return result;
  }

  /** The seat's record holds the fee. The wallet stays unlocked, and the player's sword does not. */
  async #describeSeat(
    matchName: string,
    slot: number,
    name: string,
  ): Promise<LockOptions & { keys: string[] }> {
    const seat = `${getMatchPrefix(matchName)}seat/${String(slot)}`;
    const transaction = new Transaction().put(seat, encodeEmptySeat(name));
    const fees = [{ source: getWalletKey(name), target: seat, amount: ENTRY_FEE }];
    const hasSword =
      name !== HOUSE && (await this.client.read([SWORD_KEY])).getText(SWORD_KEY) === name;
    if (hasSword) transaction.expectValue(SWORD_KEY, name);
    return { keys: hasSword ? [seat, SWORD_KEY] : [seat], transaction, fees };
  }

  async #addSeat(match: Match, name: string): Promise<Match> {
    const { keys, ...options } = await this.#describeSeat(
      match.name,
      match.playerNames.length + 1,
      name,
    );
    await match.handle.addKeys(keys, options);
    match.playerNames.push(name);
    match.hasSword ||= keys.includes(SWORD_KEY);
    return match;
  }

  async #createMatch(playerName: string): Promise<Match> {
    const name = `match/${randomUUID().slice(0, 8)}`;
    const prefix = getMatchPrefix(name);
    const { keys, ...options } = await this.#describeSeat(name, 1, playerName);
    const handle = await this.client.delegate(name, {
      ...options,
      keys: [`${prefix}game`, ...keys],
      prefixes: [`${prefix}unit/`],
      program: this.program,
      tickMs: TICK_MS,
      durationMs: MATCH_DURATION_MS,
      standby: true, // One executor's failure loses nothing.
      reassign: true, // After the failure of both, the match continues from its last checkpoint.
      autoResume: true,
    });
    const match = { name, handle, playerNames: [playerName], hasSword: keys.includes(SWORD_KEY) };
    // The server keeps no state of the battle, so a rollback needs no repair.
    handle.addListener((event) => {
      if (event.type === "rolled_back") handle.acknowledgeRollback();
      if (event.type === "closed") this.#removeMatch(match, event.reason);
    });
    return (this.#lobby = match);
  }

  #removeMatch(match: Match, reason: Error): void {
    if (this.#lobby === match) this.#lobby = undefined;
    for (const player of this.#players.values()) {
      if (player.match !== match) continue;
      player.match = undefined;
      player.result =
        reason instanceof EndedError
          ? describeOutcome(reason.delegation, player.name)
          : reason.message;
    }
  }
}
