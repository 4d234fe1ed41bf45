/**
 * Calls `addKeys`, and returns once the executor has `keys`. The call itself waits for a checkpoint, which a
 * fault should precede.
 * @param {import("@leasehold/client").Delegation} game
 * @param {string | string[]} keys
 * @param {object} [options]
 * @returns {Promise<void>}
 */
export async function startJoin(game, keys, options) {
  const keyList = [keys].flat();
  let failure;
  game.addKeys(keyList, options).catch((error) => (failure = error));
  while (!(await game.read()).keys.includes(keyList[0])) if (failure) throw failure;
}

/**
 * Waits for the outcome of `applied`, and returns whether it was rolled back or replayed on a successor.
 * @param {import("@leasehold/client").Applied} applied
 * @returns {Promise<boolean>}
 */
export function isReverted(applied) {
  return applied.committed.then(
    ({ delegation }) => delegation !== applied.delegation,
    () => true,
  );
}
