/** A handle's time on one delegation: its channel, across reconnects, until the ledger ends it. */

import { createDeferred, type Deferred } from "./async.js";
import { createInvalidError, RefusedError } from "./errors.js";
import type { ChannelListener, ExecutorLink } from "./executor-link.js";
import type { Pipeline } from "./pipeline.js";
import { State } from "./records.js";
import type { ChannelResponse, Open, Opened, Snapshot, Watermark } from "./wire/executor.js";
import type { Assignment, DelegationInfo, HolderRank, Refusal } from "./wire/types.js";

export interface SessionOwner {
  readonly pipeline: Pipeline;
  createOpen(): Omit<Open, "channel" | "assignment">;
  /** Called before any transaction is sent on the channel. */
  handleOpened(state: State, rank: HolderRank | undefined, isFirst: boolean): void;
  handleUpdate(sequence: number, operations: Uint8Array): void;
  /** A transaction that was acknowledged before a revert failed on this successor. */
  handleReplayFailure(): void;
  /** Returns whether the channel should be opened again. */
  handleChannelError(refusal: Refusal): boolean;
}

export class Session implements ChannelListener {
  /** Resolves when the ledger has ended the delegation, or to null after `stop`. */
  readonly ended = createDeferred<DelegationInfo | null>();
  /** Whether no other writer's transaction has been seen, so that a replay repeats history. */
  isOnlyWriter = true;
  /** The sequence of the first snapshot. */
  startSequence?: number;
  /** While it is true, no transaction is sent. */
  isHeld = false;
  #channel?: number;
  #isOpen = false;
  #canReopen = true;
  #isPaused = false;
  #slot?: { index: number; epoch?: number; sequenceOffset?: number };
  /** Rejections still due for transactions that followed a rejected one. */
  #staleRejectionCount = 0;
  #keys: readonly string[] = [];
  #reads: Deferred<State>[] = [];

  constructor(
    readonly assignment: Assignment,
    readonly link: ExecutorLink,
    private readonly owner: SessionOwner,
  ) {}

  get needsLedger(): boolean {
    return !this.#isOpen || !this.link.isHealthy;
  }

  /** Called periodically: opens the channel if it is missing, and retries after a refusal. */
  poll(): void {
    if (this.#channel === undefined && this.#canReopen) this.#openChannel();
    this.#isPaused = false;
    this.sendTransactions();
  }

  sendTransactions(): void {
    const channel = this.#channel;
    if (channel === undefined || !this.#isOpen || this.#isPaused || this.isHeld) return;
    this.owner.pipeline.sendEntries(({ operations, result }, number) => {
      this.link.send(
        result
          ? { type: "finish", value: { channel, number, operations, result } }
          : { type: "apply", value: { channel, number, operations } },
      );
    });
  }

  /** Returns false if the channel is not open. */
  sendRequest(type: "read" | "checkpoint"): boolean {
    if (this.#isOpen && this.#channel !== undefined)
      this.link.send({ type, value: { channel: this.#channel } });
    return this.#isOpen;
  }

  /** Fails with `unavailable` if the channel is not open or is lost first. */
  readState(): Promise<State> {
    const read = createDeferred<State>();
    this.#reads.push(read);
    if (!this.sendRequest("read")) this.#failReads();
    return read.promise;
  }

  /** Closes the channel. The ledger then resolves the transactions that were sent. */
  closeChannel(): void {
    if (this.#channel !== undefined) this.link.closeChannel(this.#channel);
    this.#canReopen = false;
    this.handleDisconnect();
  }

  stop(info: DelegationInfo | null = null): void {
    this.closeChannel();
    this.ended.resolve(info);
  }

  /** Resolves transactions from the ledger's view of the delegation, which may be behind. */
  handleInfo(info: DelegationInfo): void {
    const { pipeline } = this.owner;
    const epoch = this.#slot?.epoch;
    const slot = info.slots.find((candidate) => candidate.slot === this.#slot?.index);
    // An open channel reports commits itself, in order with its acknowledgements.
    if (
      slot &&
      epoch !== undefined &&
      epoch < slot.epochStarts.length &&
      (info.end || !this.#isOpen)
    ) {
      const nextEpochStart = slot.epochStarts[epoch + 1];
      const count = nextEpochStart ?? slot.count;
      if (info.committedSequence - count !== this.#slot?.sequenceOffset) this.isOnlyWriter = false;
      pipeline.markCommitted(count, {
        delegation: this.assignment.number,
        sequence: info.committedSequence,
        height: info.committedHeight,
      });
      if (nextEpochStart !== undefined) pipeline.rewind();
    }
    if (info.end) this.stop(info);
  }

  handleDisconnect(): void {
    this.#channel = undefined;
    this.#isOpen = false;
    this.#failReads();
  }

  handleResponse({ type, value }: ChannelResponse): void {
    switch (type) {
      case "opened":
        this.#handleOpened(value);
        break;
      case "applied":
        this.#markApplied(value.number, value.sequence, true);
        break;
      case "committed":
        this.#markCommitted(value.watermark);
        break;
      case "rejected":
        this.#handleRejection(value.error);
        break;
      case "update":
        this.owner.handleUpdate(value.sequence, value.operations);
        break;
      case "snapshot":
        this.#reads.shift()?.resolve(this.#createState(value.snapshot));
        break;
      case "closed":
        // Answers arrive in order, so what an open channel left unanswered was never applied.
        if (this.#isOpen) this.owner.pipeline.rewind();
        this.handleDisconnect();
        this.#canReopen =
          value.reason.type === "error" && this.owner.handleChannelError(value.reason.value);
    }
  }

  #openChannel(): void {
    const channel = (this.#channel = this.link.addChannel(this));
    if (channel === undefined) return;
    const open = this.owner.createOpen();
    if (open.writer) this.#slot ??= { index: open.writer.slot };
    this.link.send({ type: "open", value: { ...open, channel, assignment: this.assignment } });
  }

  #handleOpened({ keys, snapshot, watermark, writer }: Opened): void {
    const isFirst = this.startSequence === undefined;
    this.startSequence ??= snapshot.sequence;
    this.#isOpen = true;
    this.#keys = keys;
    this.#staleRejectionCount = 0;
    if (writer && this.#slot) {
      if (isFirst) {
        this.#slot = {
          ...this.#slot,
          epoch: writer.epoch,
          sequenceOffset: snapshot.sequence - writer.count,
        };
        this.owner.pipeline.startEpoch(writer.count);
      } else if (writer.epoch !== this.#slot.epoch) {
        this.closeChannel();
        this.owner.handleChannelError(
          createInvalidError("the executor changed the slot's epoch").refusal,
        );
        return;
      } else if (this.owner.pipeline.unansweredCount > 0) {
        this.#markApplied(
          writer.count,
          writer.lastSequence,
          writer.lastSequence - writer.count === this.#slot.sequenceOffset,
        );
        this.owner.pipeline.rewind();
      }
      this.#markCommitted(watermark);
    }
    this.owner.handleOpened(this.#createState(snapshot), writer?.rank, isFirst);
    this.sendTransactions();
  }

  #markApplied(slotNumber: number, sequence: number, isExact: boolean): void {
    if (sequence - slotNumber !== this.#slot?.sequenceOffset) this.isOnlyWriter = false;
    this.owner.pipeline.markApplied(slotNumber, this.assignment.number, sequence, isExact);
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
    pipeline.rewind();
    const isReplay = pipeline.firstUnapplied?.wasApplied;
    if (
      refusal.type === "suspended" ||
      refusal.type === "ending" ||
      (isReplay && refusal.type === "overloaded")
    )
      this.#isPaused = true;
    else if (isReplay) this.owner.handleReplayFailure();
    else pipeline.rejectUnapplied(new RefusedError(refusal), 1);
    this.sendTransactions();
  }

  #createState({ sequence, values, versions }: Snapshot): State {
    return new State(this.assignment.number, sequence, this.#keys, values, versions);
  }

  #failReads(): void {
    for (const read of this.#reads.splice(0))
      read.reject(
        new RefusedError({ type: "unavailable", value: "the executor is not connected" }),
      );
  }
}
