/** A handle's time on one delegation: its channel, across reconnects, until the ledger ends it. */

import { createDeferred, type Deferred } from "./async.js";
import { createInvalidError, LeaseholdError, RefusedError } from "./errors.js";
import type { ChannelListener, ExecutorLink } from "./executor-link.js";
import type { Pipeline } from "./pipeline.js";
import { State } from "./records.js";
import type { ChannelResponse, Open, Opened, Snapshot, Watermark } from "./wire/executor.js";
import type { Assignment, DelegationInfo, HolderRank, Refusal } from "./wire/types.js";

export interface SessionOwner {
  readonly pipeline: Pipeline;
  /** Once it is set, the session sends nothing new, and stops when the sent entries have outcomes. */
  readonly closeReason?: Error;
  createOpen(attempt: number): Omit<Open, "channel" | "assignment">;
  /** Called before any transaction is sent on the channel. */
  handleOpened(state: State, rank: HolderRank | undefined, isFirst: boolean): void;
  handleUpdate(sequence: number, operations: Uint8Array): void;
  /** A transaction that was acknowledged before a revert failed on this successor. */
  handleReplayFailure(): void;
  /** Returns whether a new owner token has replaced the one that was sent last. */
  hasNewToken(): boolean;
  close(reason: Error): void;
}

/** These pass, or end with the delegation, which the ledger then reports. */
const TRANSIENT_REFUSALS = new Set<Refusal["type"]>([
  "stale_delegation",
  "lease_ended",
  "ending",
  "suspended",
  "overloaded",
  "unavailable",
  "slow_consumer",
]);

export class Session implements ChannelListener {
  /** Resolves when the ledger has ended the delegation, or to null after `stop`. */
  readonly ended = createDeferred<DelegationInfo | null>();
  /** While it is true, no transaction is sent. */
  isHeld = false;
  #channel?: number;
  #isOpen = false;
  #hasOpened = false;
  #isStopped = false;
  #canReopen = true;
  #isPaused = false;
  #attempt = 0;
  #slot?: { index: number; epoch?: number };
  /**
   * A holder that was displaced while disconnected opens once more, as an observer. If its
   * unanswered transactions were applied, they are in the checkpoint of the sequence that it sees.
   */
  #displacement?: { sequence?: number };
  /** Rejections still due for transactions that followed a rejected one. */
  #staleRejectionCount = 0;
  #keys: readonly string[] = [];
  readonly #reads: { result: Deferred<State>; needsReplay: boolean }[] = [];

  constructor(
    readonly assignment: Assignment,
    readonly link: ExecutorLink,
    private readonly owner: SessionOwner,
  ) {}

  get needsLedger(): boolean {
    return !this.#isOpen || !this.link.isHealthy;
  }

  /** Called periodically: continues closing, opens a missing channel, and ends a pause. */
  poll(): void {
    this.advanceClosing();
    if (this.#channel === undefined && this.#canReopen) this.#openChannel();
    this.#isPaused = false;
    this.sendTransactions();
  }

  sendTransactions(): void {
    const [channel, { pipeline, closeReason }] = [this.#channel, this.owner];
    if (channel === undefined || !this.#isOpen || this.#isPaused || this.isHeld || closeReason)
      return;
    pipeline.sendEntries(({ operations, result }, number) => {
      this.link.send(
        result
          ? { type: "finish", value: { channel, number, operations, result } }
          : { type: "apply", value: { channel, number, operations } },
      );
    });
    if (pipeline.isCheckpointRequested && !pipeline.hasUnsent) {
      pipeline.isCheckpointRequested = false;
      this.link.send({ type: "checkpoint", value: { channel } });
    }
  }

  /**
   * Fails with `unavailable` if the channel is not open or is lost first, and with `needsReplay`
   * also if the state lacks an acknowledged transaction.
   */
  readState({ needsReplay }: { needsReplay: boolean }): Promise<State> {
    const result = createDeferred<State>();
    this.#reads.push({ result, needsReplay });
    if (this.#isOpen && this.#channel !== undefined)
      this.link.send({ type: "read", value: { channel: this.#channel } });
    else this.#failReads();
    return result.promise;
  }

  /** The channel stays while a transaction is unanswered, since the ledger never shows a rejection. */
  advanceClosing(): void {
    const { pipeline, closeReason } = this.owner;
    if (!closeReason || this.#isStopped) return;
    pipeline.rejectUnsent(closeReason);
    if (pipeline.unansweredCount === 0) this.#leaveChannel();
    if (pipeline.sentCount === 0) this.stop();
  }

  stop(info: DelegationInfo | null = null): void {
    this.#isStopped = true;
    this.#leaveChannel();
    this.ended.resolve(info);
  }

  /** Resolves transactions from the ledger's view of the delegation, which may be behind. */
  handleInfo(info: DelegationInfo | null): void {
    if (this.#isStopped) return;
    if (!info) {
      const message = `the ledger no longer retains the outcome of delegation ${String(this.assignment.number)}`;
      this.owner.close(new LeaseholdError("outcome_unknown", message));
      this.stop();
      return;
    }
    // An open channel reports commits itself, in order with its acknowledgements.
    if (info.end || !this.#isOpen) this.#classifyTransactions(info);
    if (info.end) this.stop(info);
  }

  handleDisconnect(): void {
    this.#channel = undefined;
    this.#isOpen = false;
    this.#failReads();
  }

  handleResponse({ type, value }: ChannelResponse): void {
    const { pipeline } = this.owner;
    switch (type) {
      case "opened":
        this.#handleOpened(value);
        break;
      case "applied":
        pipeline.markApplied(value.number, this.assignment.number, value.sequence, true);
        this.sendTransactions();
        break;
      case "committed":
        this.#markCommitted(value.watermark);
        break;
      case "rejected":
        this.#handleRejection(value.error);
        break;
      case "update":
        pipeline.observeSequence(value.sequence);
        this.owner.handleUpdate(value.sequence, value.operations);
        break;
      case "snapshot":
        this.#handleSnapshot(value.snapshot);
        break;
      case "closed":
        this.#handleClosed(value.reason.type === "error" ? value.reason.value : undefined);
    }
    this.advanceClosing();
  }

  #classifyTransactions({ slots, committedSequence, committedHeight }: DelegationInfo): void {
    const epoch = this.#slot?.epoch ?? Infinity;
    const slot = slots.find((candidate) => candidate.slot === this.#slot?.index);
    const nextEpochStart = slot?.epochStarts[epoch + 1];
    if (slot && epoch < slot.epochStarts.length) {
      const count = nextEpochStart ?? slot.count;
      this.#markCommitted({ count, sequence: committedSequence, height: committedHeight });
    }
    const isCountFinal =
      nextEpochStart !== undefined ||
      committedSequence >= (this.#displacement?.sequence ?? Infinity);
    if (isCountFinal) this.owner.pipeline.rewind();
  }

  #openChannel(): void {
    const channel = (this.#channel = this.link.addChannel(this));
    if (channel === undefined) return;
    const open = this.owner.createOpen(++this.#attempt);
    const writer = this.#displacement ? null : open.writer;
    if (writer) this.#slot ??= { index: writer.slot };
    this.link.send({
      type: "open",
      value: { ...open, writer, channel, assignment: this.assignment },
    });
  }

  #leaveChannel(): void {
    if (this.#channel !== undefined) {
      if (this.#isOpen) this.link.releaseChannel(this.#channel);
      else this.link.abandonChannel(this.#channel);
    }
    this.#canReopen = false;
    this.handleDisconnect();
  }

  #handleOpened({ keys, snapshot, watermark, writer }: Opened): void {
    const { pipeline } = this.owner;
    const isFirst = !this.#hasOpened;
    this.#isOpen = this.#hasOpened = true;
    this.#keys = keys;
    this.#staleRejectionCount = 0;
    if (this.#displacement) {
      this.#displacement.sequence = snapshot.sequence;
      this.#leaveChannel();
      return;
    }
    if (writer && this.#slot) {
      if (isFirst) {
        this.#slot.epoch = writer.epoch;
        pipeline.startEpoch(writer.count);
      } else if (writer.epoch !== this.#slot.epoch) {
        this.#leaveChannel();
        this.owner.close(createInvalidError("the executor changed the slot's epoch"));
        return;
      } else {
        pipeline.markReconnected(writer.count, this.assignment.number, writer.lastSequence);
      }
      this.#markCommitted(watermark);
    }
    this.owner.handleOpened(this.#createState(snapshot), writer?.rank, isFirst);
    pipeline.seenSequence = snapshot.sequence;
    this.sendTransactions();
  }

  #handleSnapshot(snapshot: Snapshot): void {
    const read = this.#reads.shift();
    if (read?.needsReplay && this.owner.pipeline.isReplayPending) {
      read.result.reject(createUnavailableError("the replay of lost transactions is incomplete"));
      return;
    }
    this.owner.pipeline.observeSequence(snapshot.sequence);
    read?.result.resolve(this.#createState(snapshot));
  }

  /** `refusal` is undefined if the delegation has ended. */
  #handleClosed(refusal?: Refusal): void {
    const { pipeline } = this.owner;
    // Answers arrive in order, so what an open channel left unanswered was never applied.
    if (this.#isOpen) pipeline.rewind();
    // The executor has no record of a refused open.
    else this.#attempt--;
    this.handleDisconnect();
    this.#canReopen = refusal !== undefined;
    if (!refusal || TRANSIENT_REFUSALS.has(refusal.type)) return;
    if (refusal.type === "unauthorized" && this.owner.hasNewToken()) return;
    this.#canReopen = refusal.type === "displaced" && pipeline.unansweredCount > 0;
    if (this.#canReopen) this.#displacement = {};
    this.owner.close(new RefusedError(refusal));
  }

  #markCommitted({ count, sequence, height }: Watermark): void {
    this.owner.pipeline.markCommitted(count, {
      delegation: this.assignment.number,
      sequence,
      height,
    });
  }

  #handleRejection(refusal: Refusal): void {
    const { pipeline } = this.owner;
    if (this.#staleRejectionCount > 0) {
      this.#staleRejectionCount--;
      return;
    }
    this.#staleRejectionCount = pipeline.unansweredCount - 1;
    pipeline.shrinkWindow();
    pipeline.rewind();
    if (TRANSIENT_REFUSALS.has(refusal.type)) this.#isPaused = true;
    else if (pipeline.isReplayPending) this.owner.handleReplayFailure();
    else pipeline.rejectUnapplied(new RefusedError(refusal), 1);
    this.sendTransactions();
  }

  #createState({ sequence, values, versions }: Snapshot): State {
    return new State(this.assignment.number, sequence, this.#keys, values, versions);
  }

  #failReads(): void {
    for (const { result } of this.#reads.splice(0))
      result.reject(createUnavailableError("the executor is not connected"));
  }
}

function createUnavailableError(message: string): RefusedError {
  return new RefusedError({ type: "unavailable", value: message });
}
