// @ts-check
// The rules of crates/skirmish, on objects. `checkRules` compares them with its module.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";

/** @typedef {Record<"x"|"y"|"health"|"target"|"deaths"|"goalX"|"goalY", number>} Unit */

export const UNIT_COUNT = 50;
export const UNIT_BYTES = 12;
export const INPUT_BYTES = 5;
const [SPEED, CELL_BITS, INDEX_BITS, DAMAGE, FULL_HEALTH] = [96, 4, 5, 25, 1000];
const OUT_OF_RANGE = (512 * 512 + 1) << INDEX_BITS;
const [cellsX, cellsY, nearest] = Array.from({ length: 3 }, () => new Int32Array(UNIT_COUNT));

/** @type {(bytes: Buffer) => Unit} */
export function decodeUnit(bytes) {
  const [x, y, health, , goalX, goalY] = [0, 2, 4, 6, 8, 10].map((it) => bytes.readUInt16LE(it));
  return { x, y, health, target: bytes[6], deaths: bytes[7], goalX, goalY };
}

/** @type {(units: Unit[], slot: number, input: Uint8Array) => void} */
export function applyInput(units, slot, input) {
  const unit = units[(input[0] + slot) % UNIT_COUNT];
  unit.goalX = input[1] | (input[2] << 8);
  unit.goalY = input[3] | (input[4] << 8);
}

/** @type {(units: Unit[]) => void} */
export function applyTick(units) {
  units.forEach(moveUnit);
  nearest.fill(OUT_OF_RANGE);
  for (let index = 0; index < UNIT_COUNT; index += 2) {
    for (let enemy = 1; enemy < UNIT_COUNT; enemy += 2) {
      const [deltaX, deltaY] = [cellsX[index] - cellsX[enemy], cellsY[index] - cellsY[enemy]];
      const distance = (deltaX * deltaX + deltaY * deltaY) << INDEX_BITS;
      if (distance >= OUT_OF_RANGE) continue;
      nearest[index] = Math.min(nearest[index], distance | (enemy >> 1));
      nearest[enemy] = Math.min(nearest[enemy], distance | (index >> 1));
    }
  }
  units.forEach((unit, index) => {
    const target = nearest[index] < OUT_OF_RANGE ? nearest[index] % (1 << INDEX_BITS) : 255;
    unit.target = target;
    if (target !== 255) damageUnit(units[2 * target + 1 - (index % 2)]);
  });
}

/** @type {(unit: Unit, index: number) => void} */
function moveUnit(unit, index) {
  const { goalX, goalY } = unit;
  const x = (unit.x += Math.max(-SPEED, Math.min(SPEED, goalX - unit.x)));
  const y = (unit.y += Math.max(-SPEED, Math.min(SPEED, goalY - unit.y)));
  cellsX[index] = x >> CELL_BITS;
  cellsY[index] = y >> CELL_BITS;
  if (x !== goalX || y !== goalY) return;
  const mixed = Math.imul(x | (y << 16), 0x9e3779b1) + 0x7f4a7c15;
  const destination = (mixed << 13) | (mixed >>> 19);
  unit.goalX = destination & 0xffff;
  unit.goalY = destination >>> 16;
}

/** @type {(unit: Unit) => void} */
function damageUnit(unit) {
  if (unit.health >= DAMAGE) unit.health -= DAMAGE;
  else Object.assign(unit, { health: FULL_HEALTH, deaths: (unit.deaths + 1) % 256 });
}

/** Throws unless these rules and the program agree on a random match. */
export function checkRules() {
  const code = readFileSync(new URL("../../skirmish/skirmish.wasm", import.meta.url));
  const imports = { leasehold_v1: { panic: assert.fail, reject: assert.fail } };
  /** @type {any} */
  const { exports } = new WebAssembly.Instance(new WebAssembly.Module(code), imports);
  const frame = exports.memory.grow(1) * 65536;
  const [input, values] = [frame + 1024, frame + 2048];
  const getMemory = () => Buffer.from(exports.memory.buffer);
  const writeWords = (/** @type {number} */ address, /** @type {number[]} */ words) =>
    getMemory().set(new Uint8Array(Uint32Array.from(words).buffer), address);
  const readUnits = () =>
    Array.from({ length: UNIT_COUNT }, (_, index) =>
      decodeUnit(getMemory().subarray(values + index * UNIT_BYTES)),
    );
  getMemory().set(randomBytes(UNIT_COUNT * UNIT_BYTES), values);
  const units = readUnits();
  const table = units.flatMap((_, index) => [values + index * UNIT_BYTES, UNIT_BYTES]);
  for (let step = 0; step < 4000; step++) {
    const [slot, bytes] = [step % 2 ? -1 : step % 5, randomBytes(INPUT_BYTES)];
    getMemory().set(bytes, input);
    writeWords(frame + 32, [slot, UNIT_COUNT, input, INPUT_BYTES, ...table]);
    exports.leasehold_call_v1(frame);
    if (slot < 0) applyTick(units);
    else applyInput(units, slot, bytes);
  }
  assert.deepEqual(units, readUnits());
}
