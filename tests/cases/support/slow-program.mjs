// Assembles a program that follows pointers through its 7 MiB, at one unit of fuel per load.
import { assembleModule } from "./modules.mjs";

const encodeSigned = (value) =>
  value < 64 ? [value] : [(value & 127) | 128, ...encodeSigned(value >> 7)];
const pushConstant = (value) => [0x41, ...encodeSigned(value)];
const [ADD, SUBTRACT, MULTIPLY, AND, LESS] = [0x6a, 0x6b, 0x6c, 0x71, 0x49];
const [LOAD, STORE, LOOP, REPEAT_IF] = [
  [0x28, 2, 0],
  [0x36, 2, 0],
  [0x03, 0x40],
  [0x0d, 0, 0x0b],
];

/** Each call uses nearly all of `fuel`. With `isCached`, the same instructions load one address. */
export function assembleSlowProgram(fuel, isCached) {
  const toAddress = [pushConstant(isCached ? 0 : 112), MULTIPLY, pushConstant(62), ADD];
  const body = [
    [1, 2, 0x7f],
    // Links 65,536 nodes into one cycle.
    [LOOP, 0x20, 1, toAddress, 0x20, 1, pushConstant(25173), MULTIPLY, pushConstant(13849), ADD],
    [pushConstant(65535), AND, toAddress, STORE],
    [0x20, 1, pushConstant(1), ADD, 0x22, 1, pushConstant(65536), LESS, REPEAT_IF],
    // Follows 200 links per iteration.
    [pushConstant(Math.floor((fuel - 2_700_000) / 210)), 0x21, 1, pushConstant(62), 0x21, 2],
    [LOOP, 0x20, 2, Array(200).fill(LOAD), 0x21, 2],
    [0x20, 1, pushConstant(1), SUBTRACT, 0x22, 1, REPEAT_IF],
    [pushConstant(0), 0x20, 2, STORE, 0x0b],
  ];
  return assembleModule([body.flat(Infinity)]);
}
