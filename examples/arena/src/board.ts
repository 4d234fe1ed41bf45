/** Draws a world into an SVG element. The positions are those of `program/src/battle.rs`. */

import type { Point, World } from "./records.js";

const BASES = [
  [80, 80],
  [920, 620],
  [920, 80],
  [80, 620],
] as const;
const MINES = [
  [500, 350],
  [500, 110],
  [500, 590],
  [170, 350],
  [830, 350],
] as const;
export const BASE_HEALTH = 1500;
const UNIT_HEALTHS = [100, 50];
const SHAPES = {
  // A circle whose radius is the program's `SIGHT_RANGE`.
  sight: "M-180,0a180,180 0 1 0 360,0a180,180 0 1 0 -360,0",
  base: "M-42,42V-42h20v14h12v-14h20v14h12v-14h20V42z",
  mine: "M0,-30L30,0L0,30L-30,0z",
  soldier: "M-11,-11h22v22h-22z",
  archer: "M0,-13L13,11H-13z",
  target: "M-22,0h44M0,-22v44",
};

export class Board {
  /** A piece keeps its element, so that a CSS transition smooths its movement between ticks. */
  readonly #pieces = new Map<string, SVGPathElement>();

  constructor(private readonly element: SVGSVGElement) {}

  /** Converts the position of a click or a touch to the field's coordinates. */
  toFieldPoint({ clientX, clientY }: MouseEvent): Point {
    const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(
      this.element.getScreenCTM()?.inverse(),
    );
    return { x: Math.max(x, 0), y: Math.max(y, 0) };
  }

  /** Marks the target of `ownSlot`, and the area that it sees. */
  draw(world: World, ownSlot?: number): void {
    const unused = new Set(this.#pieces.keys());
    const drawPiece = (
      key: string,
      shape: keyof typeof SHAPES,
      slot: number,
      [x, y]: readonly number[],
      healthFraction = 1,
    ): void => {
      unused.delete(key);
      const piece = this.#pieces.get(key) ?? this.#createPiece(key, shape === "sight");
      piece.setAttribute("d", SHAPES[shape]);
      piece.setAttribute("class", `${shape} slot-${String(slot)}`);
      piece.style.translate = `${String(x)}px ${String(y)}px`;
      piece.style.fillOpacity = String(healthFraction);
    };
    MINES.forEach((position, index) => {
      drawPiece(`mine ${String(index)}`, "mine", world.mineSlots[index] ?? 0, position, 0.35);
    });
    for (const { slot, health } of world.seats) {
      const position = BASES[slot - 1] ?? [];
      drawPiece(`base ${String(slot)}`, "base", slot, position, health / BASE_HEALTH);
      if (slot !== ownSlot || health === 0) continue;
      drawPiece("sight", "sight", 0, position);
      const target = world.orders.get(slot)?.target;
      if (target) drawPiece("target", "target", slot, [target.x, target.y]);
    }
    for (const { id, slot, kind, x, y, health } of world.units) {
      const shape = kind === 0 ? "soldier" : "archer";
      drawPiece(id, shape, slot, [x, y], health / (UNIT_HEALTHS[kind] ?? 1));
      if (slot === ownSlot) drawPiece(`sight ${id}`, "sight", 0, [x, y]);
    }
    for (const key of unused) {
      this.#pieces.get(key)?.remove();
      this.#pieces.delete(key);
    }
  }

  #createPiece(key: string, isBackground: boolean): SVGPathElement {
    const piece = document.createElementNS("http://www.w3.org/2000/svg", "path");
    this.#pieces.set(key, piece);
    return this.element.insertBefore(piece, isBackground ? this.element.firstChild : null);
  }
}
