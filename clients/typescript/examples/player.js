/** The game client of docs/guides/login-to-payout.md. It has no key. */

import { Transaction } from "@leasehold/client";

export async function playMove(client, { token, moveKey }, move) {
  const game = await client.join(token);
  for (;;) {
    try {
      const applied = await game.apply(new Transaction().put(moveKey, move));
      await applied.committed;
      return game.close();
    } catch (error) {
      if (error.code !== "rolled_back") throw error;
      game.acknowledgeRollback();
    }
  }
}
