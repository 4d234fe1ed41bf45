// Signs transactions and tokens as the SDKs do: ed25519 over a BLAKE3 derived key.
import { createPrivateKey, createPublicKey, sign } from "node:crypto";

const IV = Uint32Array.of(
  0x6a09e667,
  0xbb67ae85,
  0x3c6ef372,
  0xa54ff53a,
  0x510e527f,
  0x9b05688c,
  0x1f83d9ab,
  0x5be0cd19,
);
const PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const LANES = [
  [0, 4, 8, 12],
  [1, 5, 9, 13],
  [2, 6, 10, 14],
  [3, 7, 11, 15],
  [0, 5, 10, 15],
  [1, 6, 11, 12],
  [2, 7, 8, 13],
  [3, 4, 9, 14],
];
const rotateRight = (word, count) => (word >>> count) | (word << (32 - count));

function compressBlock(chainingValue, words, counter, length, flags) {
  const state = Uint32Array.of(...chainingValue, ...IV.subarray(0, 4), counter, 0, length, flags);
  for (let round = 0; round < 7; round++, words = PERMUTATION.map((index) => words[index])) {
    for (let step = 0; step < 16; step++) {
      const [a, b, c, d] = LANES[step >> 1];
      state[a] += state[b] + words[step];
      state[d] = rotateRight(state[d] ^ state[a], step & 1 ? 8 : 16);
      state[c] += state[d];
      state[b] = rotateRight(state[b] ^ state[c], step & 1 ? 7 : 12);
    }
  }
  return state.slice(0, 8).map((word, index) => word ^ state[index + 8]);
}

function hashTree(input, key, flags, chunkIndex = 0, rootFlag = 8) {
  if (input.length > 1024) {
    const leftBytes = 1024 * 2 ** Math.floor(Math.log2(Math.floor((input.length - 1) / 1024)));
    const left = hashTree(input.subarray(0, leftBytes), key, flags, chunkIndex, 0);
    const right = hashTree(input.subarray(leftBytes), key, flags, chunkIndex + leftBytes / 1024, 0);
    return compressBlock(key, [...left, ...right], 0, 64, flags | 4 | rootFlag);
  }
  let value = key;
  for (let start = 0; start === 0 || start < input.length; start += 64) {
    const [block, padded] = [input.subarray(start, start + 64), new Uint8Array(64)];
    padded.set(block);
    const blockFlags =
      flags | (start === 0 ? 1 : 0) | (start + 64 >= input.length ? 2 | rootFlag : 0);
    value = compressBlock(
      value,
      new Uint32Array(padded.buffer),
      chunkIndex,
      block.length,
      blockFlags,
    );
  }
  return value;
}

/** `purpose` is "transaction" or "token". A transaction's digest is its ID. */
export const computeDigest = (purpose, message) =>
  Buffer.from(
    hashTree(message, hashTree(Buffer.from(`leasehold 1 ${purpose}`), IV, 32), 64).buffer,
  );

export class Signer {
  constructor(seedHex) {
    const key = Buffer.from(`302e020100300506032b657004220420${seedHex.trim()}`, "hex");
    this.privateKey = createPrivateKey({ key, format: "der", type: "pkcs8" });
    this.publicKey = createPublicKey(this.privateKey)
      .export({ format: "der", type: "spki" })
      .subarray(-32);
  }

  /** Returns `message` followed by its signature. */
  signMessage(purpose, message) {
    return Buffer.concat([message, sign(null, computeDigest(purpose, message), this.privateKey)]);
  }
}
