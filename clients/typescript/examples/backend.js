/** The backend of docs/guides/login-to-payout.md. It has the owner's key. */

import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "@leasehold/client";

const ENTRY_FEE = 10;

export async function logIn(client, player) {
  const wallet = `wallet/${player}`;
  try {
    await client.write(new Transaction().expectAbsent(wallet).add(wallet, 100));
  } catch (error) {
    if (error.code !== "operation_failed") throw error; // The wallet exists.
  }
}

/** `match` is a row of your database, such as { name: "match/42", players: ["ann", "bob"] }. */
export function openMatch(client, { name, players }) {
  const pool = `${name}/pool`;
  return client.delegate(name, {
    keys: [pool, ...players.map((player) => `${name}/move/${player}`)],
    privatePrefixes: [`${name}/move/`],
    fees: players.map((player) => ({
      source: `wallet/${player}`,
      target: pool,
      amount: ENTRY_FEE,
    })),
    standby: true,
    autoResume: true,
  });
}

export function issueTicket(game, { name, players }, player) {
  if (!players.includes(player)) throw new Error(`${player} is not in ${name}`);
  const moveKey = `${name}/move/${player}`;
  const token = game.issueToken(1 + players.indexOf(player), {
    rules: [{ allow: "put", keys: [moveKey] }],
    readable: [moveKey, `${name}/pool`],
  });
  return { token, moveKey };
}

export async function payWinner(game, { name, players }) {
  for (; ; await sleep(100)) {
    try {
      game.acknowledgeRollback();
      const state = await game.read();
      const moves = players.map((player) => state.getText(`${name}/move/${player}`));
      if (!moves.every(Boolean)) continue;
      const winner = players[(moves[0] === "heads") === (moves[1] === "heads") ? 0 : 1];
      const payout = new Transaction()
        .expectUnchanged(state)
        .credit(`${name}/pool`, `wallet/${winner}`, 2 * ENTRY_FEE);
      await game.finish(payout, winner);
      return winner;
    } catch (error) {
      // The executor died, or a move changed after the read. Neither has paid anything.
      if (error.code !== "rolled_back" && error.code !== "operation_failed") throw error;
    }
  }
}

export async function recordOutcomes(client, database) {
  const owner = await client.getOwnerId();
  for await (const { name, outcome, cursor } of client.followOutcomes(database.cursor, owner)) {
    await database.saveOutcome(name, outcome, cursor); // In one database transaction.
  }
}
