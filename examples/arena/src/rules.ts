/** The records and rules that the game server and the browser share. */

export const COLUMN_COUNT = 12;
export const ROW_COUNT = 8;
export const ENTRY_FEE = 10;
export const SWORD_PRICE = 25;
export const WINNING_SCORE = 5;

/** A position is two bytes, the column and the row. Scores and balances are integers. */
export const KEYS = {
  playerWallet: "wallet/player",
  botWallet: "wallet/bot",
  pool: "arena/pool",
  sword: "item/sword",
  player: "arena/player",
  bot: "arena/bot",
  coin: "arena/coin",
  playerScore: "arena/score/player",
  botScore: "arena/score/bot",
};
export const MATCH_KEYS = Object.values(KEYS);
export const MERCHANT_WALLET = "wallet/merchant";

export function movePosition(
  [column = 0, row = 0]: Uint8Array,
  columnStep: number,
  rowStep: number,
): Uint8Array {
  const clamp = (value: number, count: number): number => Math.max(0, Math.min(count - 1, value));
  return Uint8Array.of(clamp(column + columnStep, COLUMN_COUNT), clamp(row + rowStep, ROW_COUNT));
}
