/** The game server: it owns the delegation, moves the bot, keeps the score and pays the winner. */

import { setTimeout as sleep } from "node:timers/promises";
import {
  ConflictError,
  EndedError,
  LeaseholdError,
  RefusedError,
  RolledBackError,
  Transaction,
  type Client,
  type Delegation,
  type State,
} from "@leasehold/client";
import {
  COLUMN_COUNT,
  ENTRY_FEE,
  KEYS,
  MATCH_KEYS,
  MERCHANT_WALLET,
  movePosition,
  ROW_COUNT,
  SWORD_PRICE,
  WINNING_SCORE,
} from "./rules.js";

const TICK_MS = 50;
const BOT_STEP_MS = 900;
const PLAYER_SLOT = 1;
const TRANSIENT_CODES = ["unavailable", "overloaded"];
const CONTESTANTS = [
  { name: "player", position: KEYS.player, score: KEYS.playerScore, wallet: KEYS.playerWallet },
  { name: "bot", position: KEYS.bot, score: KEYS.botScore, wallet: KEYS.botWallet },
];

export class Game {
  /** Advances only when a match has ended, so a start that is repeated charges no second fee. */
  #matchNumber = 1;
  #match?: Promise<Delegation>;

  constructor(private readonly client: Client) {}

  async createAccounts(): Promise<void> {
    const transaction = new Transaction().put(KEYS.sword, "player");
    for (const wallet of [KEYS.playerWallet, KEYS.botWallet, MERCHANT_WALLET])
      transaction.add(wallet, 100);
    await this.client.write(transaction);
  }

  /** Starts a match unless one is running, and returns a token that can only move the player. */
  async joinMatch(): Promise<string> {
    const match = await (this.#match ??= this.#startMatch());
    return match.issueToken(PLAYER_SLOT, { keys: [KEYS.player], operations: ["patch"] });
  }

  /** The version guards of `update` keep two concurrent sales from both being paid. */
  async tradeSword(seller: "player" | "merchant"): Promise<void> {
    const buyer = seller === "player" ? "merchant" : "player";
    await this.client.update([KEYS.sword], (records, transaction) => {
      if (records.getText(KEYS.sword) !== seller)
        throw new LeaseholdError("not_owner", `the ${seller} does not own the sword`);
      transaction
        .put(KEYS.sword, buyer)
        .transfer(`wallet/${buyer}`, `wallet/${seller}`, SWORD_PRICE);
    });
  }

  async getExecutor(): Promise<string> {
    if (!this.#match) throw new LeaseholdError("not_found", "no match is running");
    return (await this.client.getDelegation((await this.#match).number)).executor;
  }

  async #startMatch(): Promise<Delegation> {
    const transaction = new Transaction()
      .put(KEYS.player, Uint8Array.of(0, 0))
      .put(KEYS.bot, Uint8Array.of(COLUMN_COUNT - 1, ROW_COUNT - 1))
      .put(KEYS.coin, choosePosition());
    for (const { wallet, score } of CONTESTANTS)
      transaction.transfer(wallet, KEYS.pool, ENTRY_FEE).delete(score);
    try {
      const match = await this.client.delegate(`match/${String(this.#matchNumber)}`, {
        keys: MATCH_KEYS,
        transaction,
        subscribe: true,
        autoResume: true,
      });
      void this.#playMatch(match).then(
        () => {
          this.#clearMatch(true);
        },
        (error: unknown) => {
          if (!hasEnded(error)) console.error(error);
          match.close();
          this.#clearMatch(hasEnded(error));
        },
      );
      return match;
    } catch (error) {
      this.#clearMatch(hasEnded(error));
      throw error;
    }
  }

  #clearMatch(isEnded: boolean): void {
    this.#match = undefined;
    if (isEnded) this.#matchNumber++;
  }

  /** Each tick is computed from the delegation's state alone, so a rollback needs no repair. */
  async #playMatch(match: Delegation): Promise<void> {
    for (let tickIndex = 1; ; tickIndex++) {
      await sleep(TICK_MS);
      try {
        const state = await match.read();
        const winner = CONTESTANTS.find(({ score }) => state.getInteger(score) >= WINNING_SCORE);
        if (winner) {
          await match.finish(
            new Transaction().transfer(KEYS.pool, winner.wallet, state.getInteger(KEYS.pool)),
            winner.name,
          );
          return;
        }
        await match.apply(createTick(state, tickIndex % (BOT_STEP_MS / TICK_MS) === 0));
      } catch (error) {
        if (error instanceof RolledBackError) match.acknowledgeRollback();
        else if (!(error instanceof RefusedError && TRANSIENT_CODES.includes(error.code)))
          throw error;
      }
    }
  }
}

function hasEnded(error: unknown): boolean {
  return error instanceof EndedError || error instanceof ConflictError;
}

function choosePosition(): Uint8Array {
  return Uint8Array.of(Math.random() * COLUMN_COUNT, Math.random() * ROW_COUNT);
}

function createTick(state: State, movesBot: boolean): Transaction {
  const getPosition = (key: string): Uint8Array => state.getValue(key) ?? new Uint8Array(2);
  const coin = getPosition(KEYS.coin);
  const tick = new Transaction();
  const collector = CONTESTANTS.find(
    ({ position }) => getPosition(position).join() === coin.join(),
  );
  if (collector) return tick.add(collector.score, 1).put(KEYS.coin, choosePosition());
  if (!movesBot) return tick;
  const bot = getPosition(KEYS.bot);
  const [columnStep = 0, rowStep = 0] = [...coin].map((target, axis) =>
    Math.sign(target - (bot[axis] ?? 0)),
  );
  return tick.put(KEYS.bot, movePosition(bot, columnStep, columnStep === 0 ? rowStep : 0));
}
