/** Players whose packets nft can tell apart, and the disconnects that their owner sees. */
import WebSocket from "ws";

export const PLAYER_ADDRESS = "127.0.0.9";

/** Returns a client without a key, whose connections start at `PLAYER_ADDRESS`. */
export function createPlayerClient(cluster) {
  const createSocket = (url) => new WebSocket(url, { localAddress: PLAYER_ADDRESS });
  return cluster.createClient({ key: undefined, createSocket });
}

/** Returns an array that gets the slot of each later disconnect. */
export function recordDisconnects(game) {
  const slots = [];
  game.addListener(({ type, slot, isConnected }) => {
    if (type === "presence" && !isConnected) slots.push(slot);
  });
  return slots;
}
