/** Carries one holder of a slot through a delegation and its successors. */

import { createDeferred, sleep } from "./async.js";
import {
  CheckpointExpiredError,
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
import { Pipeline, type Applied, type Submission } from "./pipeline.js";
import { Records, State } from "./records.js";
import { translateVersionGuards } from "./replay.js";
import type { Session, SessionOwner } from "./session.js";
import { generateRandomId } from "./signing.js";
import type { Supervisor } from "./supervisor.js";
import type { Open } from "./wire/executor.js";
import type { Assignment, DelegationInfo, HolderRank } from "./wire/types.js";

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
  /** Why the handle is closing. It stays until the sent transactions have their outcomes. */
  closeReason?: Error;
  readonly #holderId = generateRandomId();
  /** The application revoked the delegation, so it is not resumed automatically. */
  #isRevokeRequested = false;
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

  submit(submission: Submission): Promise<Applied> {
    if (this.options.slot === null)
      throw createInvalidError("an observer cannot apply transactions");
    const error = this.rollback ?? this.closeReason ?? this.#endedError;
    if (error) throw error;
    const applied = this.pipeline.addEntry(submission);
    this.session.sendTransactions();
    return applied;
  }

  /** Reads the applied state, waiting through reconnects and for a successor. */
  async readState(): Promise<State> {
    const deadline = performance.now() + this.supervisor.ledger.timeoutMs;
    for (;;) {
      const error = this.closeReason ?? (this.isResumeRequested ? undefined : this.#endedError);
      if (error) throw error;
      try {
        return await this.session.readState({ needsReplay: true });
      } catch (failure) {
        if (performance.now() > deadline) throw failure;
      }
      await sleep(20);
    }
  }

  /** Revokes the delegation and any successor. Returns the last number once it has ended. */
  async revoke(): Promise<number> {
    for (let { number } = this.session.assignment, afterHeight = 0; ;) {
      this.#isRevokeRequested = true;
      const { height, info } = await this.supervisor.fetchDelegation({ number, afterHeight });
      // Otherwise a channel that is still open could answer the read of a following `resume`.
      if (number === this.session.assignment.number) this.session.handleInfo(info);
      const continuation = info?.end?.continuation;
      afterHeight = height;
      if (continuation?.type === "successor") number = continuation.value.number;
      else if (!info || continuation) return number;
      else if (info.revokeHeight === null) {
        const refusal = await this.supervisor.revokeDelegation(number);
        if (refusal && refusal.type !== "stale_delegation") throw new RefusedError(refusal);
      }
    }
  }

  close(reason: Error = createInvalidError(CLOSED_MESSAGE)): void {
    this.closeReason ??= reason;
    this.session.advanceClosing();
  }

  createOpen(attempt: number): Omit<Open, "channel" | "assignment"> {
    const { slot = 0, subscribe = false } = this.options;
    this.#sentToken = this.token ?? this.supervisor.getOwnerToken();
    const writer =
      slot === null ? null : { slot, holderId: this.#holderId, attempt, rank: this.#rank };
    return { token: this.#sentToken, writer, isSubscribed: subscribe };
  }

  handleOpened(state: State, rank: HolderRank | undefined, isFirst: boolean): void {
    this.#rank ??= rank ?? null;
    this.state = state;
    if (isFirst && this.#replayBase) {
      if (state.sequence !== this.#replayBase.state.sequence) this.#rollBack(state);
      else this.#startReplay(state);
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
      .readState({ needsReplay: false })
      .then((state) => {
        // Updates may have followed the snapshot in its payload.
        this.#rollBack(this.state && this.state.sequence > state.sequence ? this.state : state);
      })
      .catch(() => undefined)
      .finally(() => (session.isHeld = false));
  }

  hasNewToken(): boolean {
    return !this.token && this.#sentToken !== this.supervisor.getOwnerToken();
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
      if (!info?.end) {
        await this.#abortReplay();
        throw this.closeReason ?? createInvalidError(CLOSED_MESSAGE);
      }
      const isOnlyWriter = this.#isOnlyWriter(info.committedSequence);
      this.pipeline.startEpoch(0);
      // A hand-back also loses acknowledged transactions if it interrupts their replay.
      const hasLostState = info.end.isReverted || this.pipeline.isReplayPending;
      if (hasLostState && this.state) await this.#handleRevert(info, isOnlyWriter);
      this.pipeline.seenSequence = info.committedSequence;
      this.#emitEvent({ type: "ended", delegation: info });
      const successor = await this.#waitForSuccessor(info);
      this.#endedError = undefined;
      this.isResumeRequested = this.#isRevokeRequested = false;
      this.session = this.#startSession(successor);
    }
  }

  /**
   * A replay restores what the application saw only if that consists of the checkpoint and this
   * handle's own transactions, with no other writer's in between.
   */
  #isOnlyWriter(committedSequence: number): boolean {
    const { pipeline } = this;
    if (!pipeline.isReplayPending) pipeline.observeSequence(committedSequence);
    return pipeline.seenSequence === committedSequence + pipeline.appliedCount;
  }

  async #handleRevert(info: DelegationInfo, isOnlyWriter: boolean): Promise<void> {
    const state = await this.#fetchCheckpoint(info.assignment.number);
    if (!state) {
      const error = new CheckpointExpiredError(info);
      this.#replayBase = undefined;
      this.pipeline.rejectUnapplied(error);
      throw error;
    }
    if (!this.options.replay || !isOnlyWriter || this.closeReason || this.rollback) {
      this.#rollBack(state);
      return;
    }
    const timeoutMs = this.options.replayTimeoutMs ?? 60_000;
    this.#replayBase = {
      state,
      deadline: this.#replayBase?.deadline ?? performance.now() + timeoutMs,
    };
  }

  #startReplay(state: State): void {
    const count = this.pipeline.listAcknowledged().length;
    translateVersionGuards(this.pipeline, state);
    if (count > 0) this.#emitEvent({ type: "replayed", count, delegation: state.delegation });
  }

  /** Rolls back the rest of a replay that had begun when the handle closed. */
  async #abortReplay(): Promise<void> {
    if (this.#replayBase || !this.pipeline.isReplayPending || this.pipeline.sentCount > 0) return;
    const state = await this.#fetchCheckpoint(this.session.assignment.number);
    if (state) this.#rollBack(state);
  }

  /** Returns null once the ledger has dropped it, 10 minutes after the delegation's end. */
  async #fetchCheckpoint(number: number): Promise<State | null> {
    const { answer } = await retryUntilAnswered(() =>
      this.supervisor.ledger.query({ type: "checkpoint", value: number }),
    );
    return answer && new State(number, answer.sequence, answer.keys, answer.values);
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
        (this.options.autoResume ?? this.options.replay) && !this.#isRevokeRequested;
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
      const refusal = await this.supervisor.resumeDelegation(assignment);
      if (refusal?.type === "unauthorized") throw new RefusedError(refusal);
      if (refusal) await sleep(BLOCK_TIME_MS);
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

  #finishClosing(reason: Error): void {
    this.closeReason ??= reason;
    if (this.#replayBase) this.#rollBack(this.#replayBase.state);
    this.pipeline.rejectUnsent(this.closeReason);
    this.pipeline.startEpoch(0);
    const message = `the transaction's outcome is unknown: ${this.closeReason.message}`;
    this.pipeline.rejectUnapplied(new LeaseholdError("outcome_unknown", message));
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
