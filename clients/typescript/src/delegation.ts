/** The application's view of a delegation. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { createInvalidError, RefusedError } from "./errors.js";
import type { Handle, HandleEvent } from "./handle.js";
import { checkLimit, checkSlot, countBlocks, MAX_RESULT_BYTES } from "./limits.js";
import type { Applied, Committed } from "./pipeline.js";
import type { State } from "./records.js";
import { toBytes, Transaction, type Value } from "./transaction.js";
import type { Body } from "./wire/ledger.js";
import { OPERATION_TYPES, type Assignment, type Operation } from "./wire/types.js";

const DEFAULT_TOKEN_VALIDITY_MS = 3600 * 1000;

export interface TokenOptions {
  /** The records that the holder may change. All by default. */
  keys?: readonly string[];
  /** The operations that the holder may use besides guards. All by default. */
  operations?: readonly Operation["type"][];
  mayFinish?: boolean;
  /** One hour by default. */
  validityMs?: number;
}

/** One writer slot, or an observer, of a delegation. It reconnects and follows successors. */
export class Delegation {
  readonly #handle: Handle;
  readonly #snapshot: State;

  constructor(handle: Handle, snapshot: State) {
    this.#handle = handle;
    this.#snapshot = snapshot;
  }

  /** The number of the delegation that the handle is on. A successor changes it. */
  get number(): number {
    return this.assignment.number;
  }

  /** That delegation's lease and first block, and the first number of its name. */
  get assignment(): Assignment {
    return this.#handle.session.assignment;
  }

  /** The state at the last open or rollback. A subscribed handle keeps it current. */
  get state(): State {
    return this.#handle.state ?? this.#snapshot;
  }

  /** Resolves to the reason once the handle has closed and every transaction has its outcome. */
  get closed(): Promise<Error> {
    return this.#handle.closed.promise;
  }

  /** Returns a function that removes the listener. */
  addListener(listener: (event: HandleEvent) => void): () => void {
    this.#handle.listeners.add(listener);
    return () => this.#handle.listeners.delete(listener);
  }

  /**
   * Submits `transaction` at once, so calls pipeline in order without being awaited. The promise
   * has no timeout: it settles when the outcome is known.
   */
  async apply(transaction: Transaction): Promise<Applied> {
    return this.#submitTransaction(transaction);
  }

  /** Applies a last transaction, stores `result` in the outcome and hands the records back. */
  async finish(transaction = new Transaction(), result: Value = ""): Promise<Committed> {
    const resultBytes = new Uint8Array(toBytes(result));
    checkLimit("the result's size in bytes", resultBytes.length, MAX_RESULT_BYTES);
    return (await this.#submitTransaction(transaction, resultBytes)).committed;
  }

  /** Requests a checkpoint of the submitted transactions ahead of the interval. */
  requestCheckpoint(): void {
    this.#handle.pipeline.isCheckpointRequested = true;
    this.#handle.session.sendTransactions();
  }

  /** Reads the applied state, which includes every transaction that was acknowledged before. */
  read(): Promise<State> {
    return this.#handle.readState();
  }

  /**
   * Returns the state of the rollback that makes the handle refuse transactions, and accepts them
   * again. The refusal keeps transactions that were computed from lost state off the successor.
   */
  acknowledgeRollback(): State | undefined {
    const state = this.#handle.rollback?.state;
    this.#handle.rollback = undefined;
    return state;
  }

  /** Resumes the delegation if it has ended. Fails with `ConflictError` if its records changed. */
  async resume(): Promise<State> {
    this.#handle.supervisor.getSigner();
    this.#handle.isResumeRequested = true;
    try {
      return await this.read();
    } finally {
      this.#handle.isResumeRequested = false;
    }
  }

  /** Makes the delegation end `durationMs` from now. */
  async extend(durationMs: number): Promise<void> {
    const endHeight =
      (await this.#handle.supervisor.ledger.getRecentHeight()) + countBlocks(durationMs);
    await this.#submitForOne({ type: "extend", value: [{ delegation: this.number, endHeight }] });
  }

  /** Takes the records back and waits until they are writable. `resume` can then continue. */
  async revoke(): Promise<void> {
    await this.#handle.revoke();
  }

  /** Revokes the delegation if it is active, and gives its name the outcome `abandoned`. */
  async abandon(): Promise<void> {
    await this.#submitForOne({ type: "close", value: [await this.#handle.revoke()] });
  }

  /** Releases the slot, and leaves the delegation active. Sent transactions still get outcomes. */
  close(): void {
    this.#handle.close();
  }

  /** Signs a token with which `Client.join` opens `slot`, on this delegation and its successors. */
  issueToken(
    slot: number,
    {
      keys,
      operations,
      mayFinish = false,
      validityMs = DEFAULT_TOKEN_VALIDITY_MS,
    }: TokenOptions = {},
  ): string {
    checkSlot(slot);
    if (this.#handle.options.replay)
      throw createInvalidError("a handle with replay must be the only writer");
    const records = keys ? createBitmap(keys.map((key) => this.#snapshot.getIndex(key))) : null;
    const [operationBits = 0] = createBitmap(
      (operations ?? OPERATION_TYPES).map((kind) => OPERATION_TYPES.indexOf(kind)),
    );
    const value = {
      origin: this.assignment.origin,
      slot,
      records,
      operations: operationBits,
      mayFinish,
    };
    return bytesToHex(this.#handle.supervisor.signToken({ type: "writer", value }, validityMs));
  }

  /** Signs a token with which `Client.join` reads and subscribes to the applied state. */
  issueObserverToken(validityMs = DEFAULT_TOKEN_VALIDITY_MS): string {
    const { origin } = this.assignment;
    return bytesToHex(
      this.#handle.supervisor.signToken({ type: "observer", value: { origin } }, validityMs),
    );
  }

  /** Invalidates every token for `slots`, and disconnects their holders. */
  async closeSlots(slots: readonly number[]): Promise<void> {
    slots.forEach(checkSlot);
    const bits = slots.reduce((union, slot) => union | (1n << BigInt(slot)), 0n);
    await this.#submitForOne({
      type: "closeSlots",
      value: { delegation: this.number, slots: bits },
    });
  }

  #submitTransaction(transaction: Transaction, result?: Uint8Array): Promise<Applied> {
    const operations = transaction.encodeOperations((key) => this.#snapshot.getIndex(key));
    return this.#handle.submit({
      operations,
      hasVersionGuard: transaction.hasVersionGuard,
      result,
    });
  }

  async #submitForOne(body: Body): Promise<void> {
    const { effect } = await this.#handle.supervisor.submit(body);
    if (effect.type === "batch" && effect.value[0]) throw new RefusedError(effect.value[0].error);
  }
}

function createBitmap(indexes: readonly number[]): Uint8Array {
  const bitmap = new Uint8Array((Math.max(-1, ...indexes) >> 3) + 1);
  for (const index of indexes) bitmap[index >> 3] = (bitmap[index >> 3] ?? 0) | (1 << (index & 7));
  return bitmap;
}
