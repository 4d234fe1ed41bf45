/** The keys, and the layout of the records that `program/src/records.rs` writes. */

export const ENTRY_FEE = 10;
export const SWORD_PRICE = 30;
export const SWORD_KEY = "arena/sword";
/** It runs the shop and plays as the bot, and it keeps 1 of each stake. */
export const HOUSE = "house";
export const TICK_MS = 100;
export const MAX_TICKS = 1800;
/** A player could watch too, and soldiers cross the field in less than this. */
export const SPECTATOR_DELAY_MS = 15_000;

/** The first byte of each input of the program. */
export const Command = { Move: 0, Shift: 1, Train: 2, Surrender: 3 };

const SEAT_NAME_OFFSET = 10;
const UNIT_BYTES = 10;

export const getWalletKey = (name: string): string => `arena/wallet/${name}`;
export const getMatchPrefix = (name: string): string => `arena/${name}/`;

export interface Point {
  x: number;
  y: number;
}

export interface Seat {
  slot: number;
  name: string;
  health: number;
}

export interface Orders {
  gold: number;
  target: Point;
  unitKind: number;
}

export interface Unit extends Point {
  id: string;
  slot: number;
  kind: number;
  health: number;
}

/** What one reader's token allows it to see of a match. */
export interface World {
  isFinished: boolean;
  tick: number;
  mineSlots: number[];
  seats: Seat[];
  units: Unit[];
  /** By slot. A player has only its own, from the first tick after its join. */
  orders: Map<number, Orders>;
  /** Absent unless the sword is in this match. */
  swordOwner?: string;
}

/** What the game server tells a page about its player. */
export interface Session {
  secret: string;
  name: string;
  /** The names of the players who wait for the same match. */
  lobby?: string[];
  match?: { name: string; slot: number; token: string };
  /** How the player's last match ended. */
  result?: string;
}

/** What the game server tells everyone about a match. */
export interface Broadcast {
  name: string;
  playerNames: string[];
  /** A delayed token. An observer's token without a delay would show a player the hidden armies. */
  token: string;
  /** How the match ended. */
  result?: string;
}

/** The fee is added to the zeros at its start. */
export function encodeEmptySeat(name: string): Uint8Array {
  return Uint8Array.of(...new Uint8Array(SEAT_NAME_OFFSET), ...new TextEncoder().encode(name));
}

/** Takes the executor's state or a listing of the ledger. */
export function decodeWorld(records: {
  keys: readonly string[];
  values: readonly (Uint8Array | null)[];
}): World {
  const world: World = {
    isFinished: false,
    tick: 0,
    mineSlots: [],
    seats: [],
    units: [],
    orders: new Map(),
  };
  records.keys.forEach((key, index) => {
    const value = records.values[index];
    if (!value) return;
    const view = new DataView(value.buffer, value.byteOffset, value.length);
    const readWord = (offset: number): number => view.getUint16(offset, true);
    const readPoint = (offset: number): Point => ({ x: readWord(offset), y: readWord(offset + 2) });
    if (key === SWORD_KEY) {
      world.swordOwner = new TextDecoder().decode(value);
    } else if (key.endsWith("/game")) {
      world.isFinished = view.getUint8(0) !== 0;
      world.tick = readWord(1);
      world.mineSlots = [...value.subarray(3)];
    } else if (key.includes("/seat/")) {
      const name = new TextDecoder().decode(value.subarray(SEAT_NAME_OFFSET));
      world.seats.push({ slot: Number(key.at(-1)), name, health: readWord(8) });
    } else if (key.endsWith("/orders")) {
      const orders = { gold: readWord(0), target: readPoint(2), unitKind: view.getUint8(8) };
      world.orders.set(Number(key.split("/").at(-2)), orders);
    } else {
      // One unit, or a list of visible enemies.
      for (let start = 0; start < value.length; start += UNIT_BYTES) {
        const [slot, kind] = [view.getUint8(start), view.getUint8(start + 1)];
        const id = `${String(slot)}/${String(readWord(start + 2))}`;
        world.units.push({ id, slot, kind, ...readPoint(start + 4), health: readWord(start + 8) });
      }
    }
  });
  // The ledger deletes the armies with the outcome, so the executor's last state is shown without them.
  return world.isFinished ? { ...world, units: [], orders: new Map() } : world;
}

export const EMPTY_WORLD = decodeWorld({ keys: [], values: [] });

/** A new seat has no health either, but it has no orders yet. */
export function isDefeated({ seats, orders }: World, slot: number): boolean {
  return orders.has(slot) && seats.some((seat) => seat.slot === slot && seat.health === 0);
}

/** Names the chain of the page's settings. The game server refuses an action for another one. */
export const CHAIN_HEADER = "arena-chain";
export const STALE_PAGE_STATUS = 412;
