/** Signatures of transactions and tokens. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { createInvalidError } from "./errors.js";
import { ledgerTransaction, type Body } from "./wire/ledger.js";
import { encodeText, encodeValue } from "./wire/postcard.js";
import { token, type Token } from "./wire/types.js";

const FORMAT_VERSION = 1;

export interface SignedTransaction {
  id: string;
  validUntilHeight: number;
  encoding: Uint8Array;
}

export function generateRandomId(): bigint {
  return BigInt(`0x${bytesToHex(randomBytes(8))}`);
}

export class Signer {
  readonly publicKey: string;
  readonly #seed: Uint8Array;

  /** `seed` is the contents of a `.key` file. */
  constructor(
    private readonly chainId: string,
    seed: string,
  ) {
    if (!/^[0-9a-f]{64}$/i.test(seed.trim()))
      throw createInvalidError("the key is not 64 hexadecimal digits");
    this.#seed = hexToBytes(seed.trim());
    this.publicKey = bytesToHex(ed25519.getPublicKey(this.#seed));
  }

  signTransaction(
    body: Body,
    validUntilHeight: number,
    nonce = generateRandomId(),
  ): SignedTransaction {
    const message = encodeValue(ledgerTransaction, {
      ...this.#createHeader(validUntilHeight),
      nonce,
      body,
    });
    const { digest, encoding } = this.#signMessage("transaction", message);
    return { id: bytesToHex(digest), validUntilHeight, encoding };
  }

  signToken(access: Token["access"], validUntilHeight: number): Uint8Array {
    return this.#signMessage(
      "token",
      encodeValue(token, { ...this.#createHeader(validUntilHeight), access }),
    ).encoding;
  }

  #createHeader(validUntilHeight: number): Omit<Token, "access"> {
    return {
      formatVersion: FORMAT_VERSION,
      chainId: this.chainId,
      signer: this.publicKey,
      validUntilHeight,
    };
  }

  #signMessage(purpose: string, message: Uint8Array): { digest: Uint8Array; encoding: Uint8Array } {
    const digest = blake3(message, { context: encodeText(`leasehold 1 ${purpose}`) });
    return { digest, encoding: concatBytes(message, ed25519.sign(digest, this.#seed)) };
  }
}
