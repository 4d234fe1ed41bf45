/**
 * Calls `addKeys`, and returns once the executor has `key`. The call itself waits for a checkpoint, which a
 * fault should precede.
 * @param {import("@leasehold/client").Delegation} game
 * @param {string} key
 * @param {object} options
 * @returns {Promise<void>}
 */
export async function startJoin(game, key, options) {
  let failure;
  game.addKeys([key], options).catch((error) => (failure = error));
  while (!(await game.read()).keys.includes(key)) if (failure) throw failure;
}
