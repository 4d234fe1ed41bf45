/** The application's view of a delegation. */

import type { LeaseholdError } from "./errors.js";
import type { ConnectionState, Handle, HandleEvent } from "./handle.js";
import { guardMethods } from "./option-checks.js";
import {
  ADD_KEYS_OPTIONS,
  MESSAGE_OPTIONS,
  OBSERVER_TOKEN_OPTIONS,
  TOKEN_OPTIONS,
} from "./option-names.js";
import type {
  AddKeysOptions,
  MessageOptions,
  ObserverTokenOptions,
  TokenOptions,
} from "./options.js";
import { State, type StateFields } from "./records.js";
import { toBytes, Transaction, type Value } from "./transaction.js";
import type { Applied, Assignment, Committed } from "./types.js";

/** One writer slot, or an observer, of a delegation. It reconnects and follows successors. */
export class Delegation {
  readonly #handle: Handle;

  constructor(handle: Handle) {
    this.#handle = handle;
  }

  /** The number of the delegation that the handle is on. A successor changes it. */
  get number(): number {
    return this.assignment.number;
  }

  /** That delegation's lease and first block, and the first number of its name. */
  get assignment(): Assignment {
    return this.#handle.assignment;
  }

  /** The state at the last open or rollback. A subscribed handle keeps it current. */
  get state(): State {
    return this.#handle.replayedState ?? this.#handle.state;
  }

  get connectionState(): ConnectionState {
    return this.#handle.connectionState;
  }

  /** The attached standby. One may be attached before a listener can be added. */
  get standby(): string | null {
    return this.#handle.standby;
  }

  /** The other slots whose holders are connected. It is empty for an observer's token. */
  get connectedSlots(): ReadonlySet<number> {
    return this.#handle.connectedSlots;
  }

  /** Resolves to the reason once the handle has closed and every transaction has its outcome. */
  get closed(): Promise<LeaseholdError> {
    return this.#handle.closed.promise;
  }

  /** Returns a function that removes the listener, which first gets a `presence` per connected slot. */
  addListener(listener: (event: HandleEvent) => void): () => void {
    this.#handle.addListener(listener);
    return () => this.#handle.listeners.delete(listener);
  }

  /**
   * Submits `transaction` at once, so calls pipeline in order without being awaited. The promise
   * has no timeout: it settles when the outcome is known.
   */
  async apply(transaction: Transaction): Promise<Applied> {
    return this.#handle.submit(transaction.getEncoding());
  }

  /** Passes `input` to the delegation's program, as a transaction. The result has its `reply`. */
  async call(input: Value): Promise<Applied> {
    return this.apply(Transaction.call(input));
  }

  /**
   * Sends `payload` to the recipients that are connected, and resolves when the executor has passed
   * it on. It is never queued or repeated: without a connection the code is `unavailable`, and above
   * the token's rates `overloaded`.
   */
  async sendMessage(payload: Value, options: MessageOptions = {}): Promise<void> {
    await this.#call("send_message", { ...options, payload: toBytes(payload) });
  }

  /** Locks more keys in one ledger transaction, and resolves once a checkpoint has them. */
  async addKeys(keys: readonly string[], options: AddKeysOptions = {}): Promise<void> {
    await this.#call("add_keys", {
      ...options,
      keys,
      transaction: options.transaction?.getEncoding(),
    });
  }

  /** Takes `keys` out of the delegation, and resolves once they are writable on the ledger. */
  async releaseKeys(keys: readonly string[]): Promise<Committed> {
    const transaction = keys.reduce((partial, key) => partial.release(key), new Transaction());
    return (await this.apply(transaction)).committed;
  }

  /** Applies a last transaction, stores `result` in the outcome and hands the records back. */
  async finish(transaction = new Transaction(), result: Value = ""): Promise<Committed> {
    return (await this.#handle.submit(transaction.getEncoding(), toBytes(result))).committed;
  }

  /** Requests a checkpoint of the submitted transactions ahead of the interval. */
  requestCheckpoint(): void {
    if (this.#handle.driver.isOpen) this.#callSync("request_checkpoint");
  }

  /** Reads the applied state, which includes every transaction that was acknowledged before. */
  async read(): Promise<State> {
    return new State(await this.#call<StateFields>("read"));
  }

  /**
   * Returns the state of the rollback that makes the handle refuse transactions, and accepts them
   * again. The refusal keeps transactions that were computed from lost state off the successor.
   */
  acknowledgeRollback(): State | undefined {
    if (!this.#handle.driver.isOpen) return undefined;
    const fields = this.#callSync("acknowledge_rollback") as StateFields | null;
    return fields ? new State(fields) : undefined;
  }

  /** Resumes the delegation if it has ended. Fails with `ConflictError` if its records changed. */
  async resume(): Promise<State> {
    return new State(await this.#call<StateFields>("resume"));
  }

  /** Makes the delegation end `durationMs` from now. */
  async extend(durationMs: number): Promise<void> {
    await this.#call("extend", { durationMs });
  }

  /** Takes the records back and waits until they are writable. `resume` can then continue. */
  async revoke(): Promise<void> {
    await this.#call("revoke");
  }

  /** Revokes the delegation if it is active, and gives its name the outcome `abandoned`. */
  async abandon(): Promise<void> {
    await this.#call("abandon");
  }

  /** Releases the slot, and leaves the delegation active. Sent transactions still get outcomes. */
  close(): void {
    if (this.#handle.driver.isOpen) this.#callSync("close");
  }

  /** Signs a token with which `Client.join` opens `slot`, on this delegation and its successors. */
  issueToken(slot: number, options: TokenOptions = {}): string {
    return this.#callSync("issue_token", { ...options, slot }) as string;
  }

  /** Signs a token with which `Client.join` reads and subscribes. A number is `validityMs`. */
  issueObserverToken(options: ObserverTokenOptions | number = {}): string {
    const fields = typeof options === "number" ? { validityMs: options } : options;
    return this.#callSync("issue_observer_token", { ...fields }) as string;
  }

  /**
   * Switches to the deployed program `hash` without unlocking a record. Resolves when a checkpoint
   * has its `handle_upgrade`. If that fails, the code is `program_rejected`, and nothing changes.
   */
  async replaceProgram(hash: string): Promise<void> {
    await this.#call("replace_program", { hash });
  }

  /** Invalidates every token for `slots`, and disconnects their holders. */
  async closeSlots(slots: readonly number[]): Promise<void> {
    await this.#call("close_slots", { slots });
  }

  /**
   * Frees `slot` for a new player: its tokens so far end, and their holder is disconnected. It ends
   * `generation`, or else the present one, and resolves to the next. Ending one again changes nothing.
   */
  async resetSlot(slot: number, generation?: number): Promise<number> {
    return this.#call("reset_slot", { slot, generation });
  }

  /** Replaces the token of a joined handle without a reconnect. After an error it keeps its own. */
  async renewToken(token: string): Promise<void> {
    await this.#call("renew_token", { token });
  }

  #call<T>(method: string, input?: object): Promise<T> {
    return this.#handle.driver.call(this.#handle.id, method, input);
  }

  #callSync(method: string, input?: object): unknown {
    return this.#handle.driver.callSync(this.#handle.id, method, input);
  }
}

guardMethods(Delegation.prototype, {
  addKeys: [1, ADD_KEYS_OPTIONS],
  issueObserverToken: [0, OBSERVER_TOKEN_OPTIONS, "number"],
  issueToken: [1, TOKEN_OPTIONS],
  sendMessage: [1, MESSAGE_OPTIONS],
});
