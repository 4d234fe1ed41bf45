/** The keys, and the layout of the records that `program/src/records.rs` writes. */

import type { DelegationInfo } from "@leasehold/client";

export const ENTRY_FEE = 10;
export const SWORD_PRICE = 30;
export const SWORD_KEY = "arena/sword";
/** It runs the shop and plays as the bot, and it keeps 1 of each stake. */
export const HOUSE = "house";
export const TICK_MS = 100;
export const MAX_TICKS = 1800;

/** The first byte of each input of the program. */
export const Command = { Start: 0, Move: 1, Train: 2, Surrender: 3 };

const SEAT_NAME_OFFSET = 17;
const PHASES = ["lobby", "battle", "finished"] as const;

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
  gold: number;
  target: Point;
  unitKind: number;
}

export interface Unit extends Point {
  key: string;
  slot: number;
  kind: number;
  health: number;
}

export interface World {
  phase: (typeof PHASES)[number];
  tick: number;
  mineSlots: number[];
  seats: Seat[];
  units: Unit[];
}

/** What the game server tells a page about its player. */
export interface Session {
  secret: string;
  name: string;
  match?: { name: string; slot: number; token: string };
  /** How the player's last match ended. */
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
  const world: World = { phase: "lobby", tick: 0, mineSlots: [], seats: [], units: [] };
  records.keys.forEach((key, index) => {
    const value = records.values[index];
    if (!value) return;
    const view = new DataView(value.buffer, value.byteOffset, value.length);
    const readWord = (offset: number): number => view.getUint16(offset, true);
    const readPoint = (offset: number): Point => ({ x: readWord(offset), y: readWord(offset + 2) });
    if (key.endsWith("/game")) {
      world.phase = PHASES[view.getUint8(0)] ?? "lobby";
      world.tick = readWord(1);
      world.mineSlots = [...value.subarray(5)];
    } else if (key.includes("/seat/")) {
      world.seats.push({
        slot: Number(key.at(-1)),
        name: new TextDecoder().decode(value.subarray(SEAT_NAME_OFFSET)),
        health: readWord(8),
        gold: readWord(10),
        target: readPoint(12),
        unitKind: view.getUint8(16),
      });
    } else if (key.includes("/unit/")) {
      const [slot, kind] = [view.getUint8(0), view.getUint8(1)];
      world.units.push({ key, slot, kind, ...readPoint(2), health: readWord(6) });
    }
  });
  return world;
}

/** Describes the outcome of a match to `player`. */
export function describeOutcome({ end }: DelegationInfo, player: string): string {
  const outcome = end?.continuation.type === "terminal" ? end.continuation.value : undefined;
  if (outcome?.type !== "finished") return "The match was cancelled, and your fee was returned.";
  const winner = new TextDecoder().decode(outcome.value);
  if (winner === "") return "The match is a draw, and your fee was returned.";
  return winner === player
    ? "You won, and the prize is in your wallet."
    : `${winner} won the match.`;
}
