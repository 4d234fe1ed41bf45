/** Carries one holder of a slot through a delegation and its successors. */

import { createDeferred, sleep } from "./async.js";
import {
  ConflictError,
  createInvalidError,
  EndedError,
  hasCode,
  LeaseholdError,
  RefusedError,
  RolledBackError,
} from "./errors.js";
import { retryUntilAnswered } from "./ledger.js";
import { BLOCK_TIME_MS } from "./limits.js";
import { Pipeline, type Applied } from "./pipeline.js";
import { Records, State } from "./records.js";
import type { Session, SessionOwner } from "./session.js";
import { generateRandomId } from "./signing.js";
import type { Supervisor } from "./supervisor.js";
import type { Open } from "./wire/executor.js";
import type { Assignment, DelegationInfo, HolderRank, Refusal } from "./wire/types.js";

export interface HandleOptions {
  /** The writer slot, 0 by default, or null to observe only. A token names its own. */
  slot?: number | null;
  /** Keeps `state` current with every writer's transactions. */
  subscribe?: boolean;
  /** Resumes the delegation when it reverts. Needs the owner's key. */
  autoResume?: boolean;
  /** Revokes the delegation if its executor renews but is silent. On by default for an owner. */
  autoRevoke?: boolean;
  /** Submits rolled-back transactions again on the successor. Implies `autoResume`. */
  replay?: boolean;
  /** Without a successor after this long, 60 s by default, a replay becomes a rollback. */
  replayTimeoutMs?: number;
  /** `apply` is refused with `overloaded` while this much, 4 MiB by default, is uncommitted. */
  bufferBytes?: number;
}

export type HandleEvent =
  /** The executor granted a channel: the first, on a successor, or after a lost connection. */
  | { type: "opened"; state: State }
  /** A transaction of any writer, for a subscribed handle. */
  | { type: "update"; state: State }
  /** The handle refuses transactions until `acknowledgeRollback`. */
  | { type: "rolled_back"; state: State }
  | { type: "replayed"; count: number; delegation: number }
  | { type: "ended"; delegation: DelegationInfo }
  /** The last event. After a finish its reason is an `EndedError`. */
  | { type: "closed"; reason: Error };

const CLOSED_MESSAGE = "the handle is closed";

export class Handle implements SessionOwner {
  readonly pipeline: Pipeline;
  readonly listeners = new Set<(event: HandleEvent) => void>();
  /** Settles when the first channel opens. */
  readonly opened = createDeferred<State>();
  readonly closed = createDeferred<Error>();
  session: Session;
  state?: State;
  rollback?: RolledBackError;
  isResumeRequested = false;
  isResumeSuppressed = false;
  /** Why the handle is closing. It stays until the sent transactions have their outcomes. */
  closeReason?: Error;
  readonly #holderId = generateRandomId();
  #attempt = 0;
  #rank: HolderRank | null = null;
  #sentToken?: Uint8Array;
  /** The committed state on which the pipeline's entries have to be replayed. */
  #replayBase?: { state: State; deadline: number };
  /** Set while the delegation has ended and nothing is resuming it. */
  #endedError?: EndedError;

  constructor(
    readonly supervisor: Supervisor,
    assignment: Assignment,
    readonly options: HandleOptions,
    private readonly token?: Uint8Array,
  ) {
    this.pipeline = new Pipeline(options.bufferBytes ?? 4 * 1024 * 1024);
    this.session = this.#startSession(assignment);
    void this.#followSuccessors().catch((error: unknown) => {
      this.#finishClosing(error as Error);
    });
  }

  submit(operations: Uint8Array, result?: Uint8Array): Promise<Applied> {
    if (this.options.slot === null)
      throw createInvalidError("an observer cannot apply transactions");
    const error = this.rollback ?? this.closeReason ?? this.#endedError;
    if (error) throw error;
    const applied = this.pipeline.addEntry(operations, result);
    this.session.sendTransactions();
    return applied;
  }

  /** Reads the applied state, waiting through reconnects and for a successor. */
  async readState(deadline = performance.now() + this.supervisor.ledger.timeoutMs): Promise<State> {
    for (;;) {
      const error = this.closeReason ?? (this.isResumeRequested ? undefined : this.#endedError);
      if (error) throw error;
      try {
        return await this.session.readState();
      } catch (failure) {
        if (performance.now() > deadline) throw failure;
      }
      await sleep(20);
    }
  }

  close(reason: Error = createInvalidError(CLOSED_MESSAGE)): void {
    this.closeReason ??= reason;
    this.session.closeChannel();
    void this.#stopWhenResolved(this.closeReason);
  }

  createOpen(): Omit<Open, "channel" | "assignment"> {
    const { slot = 0, subscribe = false } = this.options;
    this.#sentToken = this.token ?? this.supervisor.getOwnerToken();
    const writer =
      slot === null
        ? null
        : { slot, holderId: this.#holderId, attempt: ++this.#attempt, rank: this.#rank };
    return { token: this.#sentToken, writer, isSubscribed: subscribe };
  }

  handleOpened(state: State, rank: HolderRank | undefined, isFirst: boolean): void {
    this.#rank ??= rank ?? null;
    this.state = state;
    if (isFirst && this.#replayBase) {
      const count = this.pipeline.acknowledgedCount;
      if (state.sequence !== this.#replayBase.state.sequence) this.#rollBack(state);
      else if (count > 0)
        this.#emitEvent({ type: "replayed", count, delegation: state.delegation });
      this.#replayBase = undefined;
    }
    this.opened.resolve(state);
    this.#emitEvent({ type: "opened", state });
  }

  handleUpdate(sequence: number, operations: Uint8Array): void {
    if (!this.state) return;
    this.state = this.state.applyUpdate(sequence, operations);
    this.#emitEvent({ type: "update", state: this.state });
  }

  handleReplayFailure(): void {
    const { session } = this;
    session.isHeld = true;
    // If the read fails, the next channel sends the transaction again and fails it again.
    void session
      .readState()
      .then((state) => {
        this.#rollBack(state);
      })
      .catch(() => undefined)
      .finally(() => (session.isHeld = false));
  }

  handleChannelError(refusal: Refusal): boolean {
    if (
      refusal.type === "unauthorized" &&
      !this.token &&
      this.#sentToken !== this.supervisor.getOwnerToken()
    )
      return true;
    // These pass, or end with the delegation, which the ledger then reports.
    if (
      [
        "stale_delegation",
        "lease_ended",
        "ending",
        "suspended",
        "overloaded",
        "unavailable",
        "slow_consumer",
      ].includes(refusal.type)
    )
      return true;
    this.close(new RefusedError(refusal));
    return false;
  }

  #startSession(assignment: Assignment): Session {
    const { autoRevoke = this.options.slot !== null } = this.options;
    return this.supervisor.startSession(assignment, this, {
      revokesAutomatically: autoRevoke && !this.token,
    });
  }

  async #followSuccessors(): Promise<never> {
    for (;;) {
      const info = await this.session.ended.promise;
      if (!info?.end) throw this.closeReason ?? createInvalidError(CLOSED_MESSAGE);
      this.pipeline.startEpoch(0);
      // A hand-back also loses acknowledged transactions if it interrupts their replay.
      const hasLostState = info.end.isReverted || this.pipeline.acknowledgedCount > 0;
      if (hasLostState && this.state) await this.#handleRevert(info, this.state.keys);
      this.#emitEvent({ type: "ended", delegation: info });
      const successor = await this.#waitForSuccessor(info);
      this.#endedError = undefined;
      this.isResumeRequested = this.isResumeSuppressed = false;
      this.session = this.#startSession(successor);
    }
  }

  async #handleRevert(info: DelegationInfo, keys: readonly string[]): Promise<void> {
    const { isOnlyWriter, startSequence = this.#replayBase?.state.sequence ?? 0 } = this.session;
    const state = await this.#fetchCheckpoint(info, keys);
    // Another holder's lost transactions are part of what this one built on, and cannot be replayed.
    const canReplay = this.options.replay && isOnlyWriter && state.sequence >= startSequence;
    if (!canReplay || this.closeReason || this.rollback) this.#rollBack(state);
    else
      this.#replayBase ??= {
        state,
        deadline: performance.now() + (this.options.replayTimeoutMs ?? 60_000),
      };
  }

  async #fetchCheckpoint(info: DelegationInfo, keys: readonly string[]): Promise<State> {
    const { number } = info.assignment;
    const { answer } = await retryUntilAnswered(() =>
      this.supervisor.ledger.query({ type: "checkpoint", value: number }),
    );
    // The ledger drops the checkpoint after 10 minutes, and its records are then the state to use.
    return new State(
      number,
      info.committedSequence,
      keys,
      answer?.values ?? (await this.#fetchRecords(keys)).values,
    );
  }

  async #fetchRecords(keys: readonly string[]): Promise<Records> {
    const { height, answer } = await retryUntilAnswered(() =>
      this.supervisor.ledger.query({ type: "records", value: keys }),
    );
    return new Records(height, keys, answer);
  }

  async #waitForSuccessor(ended: DelegationInfo): Promise<Assignment> {
    const { number } = ended.assignment;
    for (let info: DelegationInfo | null = ended, afterHeight = 0; ;) {
      if (this.closeReason) throw this.closeReason;
      const continuation = info?.end?.continuation;
      if (continuation?.type === "successor") return continuation.value;
      if (continuation?.type !== "resumable") throw await this.#createEndError(info ?? ended);
      if (this.#replayBase && performance.now() > this.#replayBase.deadline)
        this.#rollBack(this.#replayBase.state);
      const isAutomatic =
        (this.options.autoResume ?? this.options.replay) && !this.isResumeSuppressed;
      if (isAutomatic || this.isResumeRequested) await this.#requestResume(ended.assignment);
      else this.#refuseTransactions(new EndedError(ended));
      ({ info, height: afterHeight } = await this.supervisor.fetchDelegation({
        number,
        afterHeight,
      }));
    }
  }

  /** The caller reads the result from the ledger, which also covers a resume with a lost answer. */
  async #requestResume(assignment: Assignment): Promise<void> {
    try {
      if (await this.supervisor.resumeDelegation(assignment)) await sleep(BLOCK_TIME_MS);
    } catch (error) {
      if (!hasCode(error, "unavailable", "overloaded", "outcome_unknown")) throw error;
    }
  }

  async #createEndError(info: DelegationInfo): Promise<LeaseholdError> {
    const continuation = info.end?.continuation;
    const outcome = continuation?.type === "terminal" ? continuation.value : undefined;
    if (outcome?.type !== "abandoned" || outcome.value.type !== "keys_changed" || !this.state)
      return new EndedError(info);
    return new ConflictError(outcome.value.value, await this.#fetchRecords(this.state.keys));
  }

  #refuseTransactions(error: EndedError): void {
    if (this.#replayBase) this.#rollBack(this.#replayBase.state);
    this.pipeline.rejectUnapplied((this.#endedError = error));
    if (!this.state) throw error;
  }

  #rollBack(state: State): void {
    this.#replayBase = undefined;
    this.state = state;
    this.pipeline.rejectUnapplied((this.rollback = new RolledBackError(state)));
    this.#emitEvent({ type: "rolled_back", state });
  }

  async #stopWhenResolved(reason: Error): Promise<void> {
    while (this.pipeline.sentCount > 0 && !this.supervisor.ledger.isClosed) {
      this.pipeline.rejectUnsent(reason);
      await sleep(BLOCK_TIME_MS / 4);
    }
    this.session.stop();
  }

  #finishClosing(reason: Error): void {
    this.closeReason ??= reason;
    if (this.#replayBase) this.#rollBack(this.#replayBase.state);
    this.pipeline.rejectUnsent(this.closeReason);
    this.pipeline.startEpoch(0);
    this.pipeline.rejectUnsent(
      new LeaseholdError(
        "outcome_unknown",
        "the client closed before the transaction had an outcome",
      ),
    );
    this.opened.reject(this.closeReason);
    this.closed.resolve(this.closeReason);
    this.#emitEvent({ type: "closed", reason: this.closeReason });
  }

  /** Listeners run in their own microtasks, so one that throws or re-enters corrupts nothing. */
  #emitEvent(event: HandleEvent): void {
    for (const listener of this.listeners) {
      queueMicrotask(() => {
        listener(event);
      });
    }
  }
}
