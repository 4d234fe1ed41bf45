/** Turns the core's events for one handle into promises and listener calls. */

import { createDeferred, type Deferred } from "./async.js";
import type { Driver, HandleListener } from "./core/driver.js";
import { LeaseholdError } from "./errors.js";
import { createError, type ErrorFields } from "./outcome-errors.js";
import { State, type Changes, type StateFields } from "./records.js";
import type { Applied, Assignment, Committed, DelegationInfo } from "./types.js";

/**
 * Whether transactions reach an executor. While `reconnecting`, `suspended` or `recovering`, they
 * wait in the handle. `recovering` follows a revert, while the executor may still commit what it had
 * applied. `disconnected` means that the delegation has ended, or that the handle has closed.
 */
export type ConnectionState =
  "connected" | "reconnecting" | "suspended" | "recovering" | "disconnected";

export type HandleEvent =
  | { type: "connection"; connectionState: ConnectionState }
  /** The standby has taken over, and nothing was rolled back. `opened` follows. */
  | { type: "failed_over"; previousExecutor: string; executor: string }
  /** The executor granted a channel: the first, on a successor, or after a lost connection. */
  | { type: "opened"; state: State }
  /** A transaction of any writer, for a subscribed handle. `writer` is its slot, or null for a tick or added keys. */
  | { type: "update"; state: State; changedKeys: readonly string[]; writer: number | null }
  /** Another slot has got or lost its holder. One slot's events alternate, and begin with a connect. */
  | { type: "presence"; slot: number; isConnected: boolean }
  /** It arrives at most once, in order with the updates. `writer` is a slot, or null for the program and for an owner without one. */
  | { type: "message"; writer: number | null; payload: Uint8Array }
  /** `state` may lack updates. After `ended`, the ledger's records have them. */
  | { type: "updates_dropped" }
  /** `state` is current again after dropped updates. */
  | { type: "state_replaced"; state: State }
  /** A standby was attached or lost. Without one, a failure of the executor rolls back. */
  | { type: "standby"; standby: string | null }
  /** The handle refuses transactions until `acknowledgeRollback`. */
  | { type: "rolled_back"; state: State }
  | { type: "replayed"; count: number; delegation: number }
  | { type: "ended"; delegation: DelegationInfo }
  /** The last event. After a finish its reason is an `EndedError`. */
  | { type: "closed"; reason: LeaseholdError };

type Listener = (event: HandleEvent) => void;

/** The core's notices that need a conversion. Any other is a `HandleEvent` as it is. */
type Notice =
  | { type: "started"; assignment: Assignment }
  | { type: "opened" | "rolled_back" | "state_replaced"; state: StateFields }
  | { type: "connection"; connectionState: ConnectionState }
  | { type: "standby"; standby: string | null }
  | { type: "presence"; slot: number; isConnected: boolean }
  | ({ type: "update"; writer: number | null } & Changes)
  | { type: "replied"; number: number; value: Uint8Array }
  | { type: "replayed"; first: number; last: number; delegation: number }
  | { type: "closed"; reason: ErrorFields };

interface PendingTransaction {
  applied: Deferred<Applied>;
  committed: Deferred<Committed>;
  reply: Uint8Array | null;
}

/** A closed handle still answers calls, so the core keeps it until the application drops it. */
const closedHandles = new FinalizationRegistry<{ driver: Driver; id: number }>(({ driver, id }) => {
  driver.release(id);
});

export class Handle implements HandleListener {
  readonly listeners = new Set<Listener>();
  readonly closed = createDeferred<LeaseholdError>();
  /** The core reports both before the handle opens. */
  assignment!: Assignment;
  state!: State;
  /** The state that a replay is restoring. The application keeps it until the updates reach it. */
  replayedState?: State;
  connectionState: ConnectionState = "connected";
  standby: string | null = null;
  readonly connectedSlots = new Set<number>();
  /** By transaction number, in increasing order. */
  readonly #pending = new Map<number, PendingTransaction>();

  constructor(
    readonly driver: Driver,
    readonly id: number,
  ) {}

  addListener(listener: Listener): void {
    if (this.listeners.has(listener)) return;
    this.listeners.add(listener);
    for (const slot of this.connectedSlots)
      this.#emitEvent({ type: "presence", slot, isConnected: true }, [listener]);
  }

  submit(operations: Uint8Array, result?: Uint8Array): Promise<Applied> {
    const number = this.driver.submit(this.id, operations, result);
    const applied = createDeferred<Applied>();
    this.#pending.set(number, { applied, committed: createDeferred(), reply: null });
    return applied.promise;
  }

  handleApplied(
    first: number,
    last: number,
    delegation: number,
    lastSequence: number,
    isSequenceExact: boolean,
  ): void {
    for (let number = first; number <= last; number++) {
      const pending = this.#pending.get(number);
      pending?.applied.resolve({
        delegation,
        sequence: lastSequence - (isSequenceExact ? last - number : 0),
        isSequenceExact,
        reply: pending.reply,
        committed: pending.committed.promise,
      });
    }
  }

  handleCommitted(last: number, delegation: number, sequence: number, height: number): void {
    const checkpoint = { delegation, sequence, height };
    for (const [number, { committed }] of this.#pending) {
      if (number > last) break;
      committed.resolve(checkpoint);
      this.#pending.delete(number);
    }
  }

  handleFailed(first: number, last: number, error: Error): void {
    for (let number = first; number <= last; number++) this.#rejectTransaction(number, error);
  }

  handleNotice(value: unknown): void {
    const notice = value as Notice;
    switch (notice.type) {
      case "started":
        this.assignment = notice.assignment;
        break;
      case "opened":
      case "rolled_back":
      case "state_replaced":
        this.#setState(new State(notice.state));
        if (notice.type === "rolled_back") this.replayedState = undefined;
        this.#emitEvent({ type: notice.type, state: this.state });
        break;
      case "connection":
        this.connectionState = notice.connectionState;
        this.#emitEvent(notice);
        break;
      case "standby":
        this.standby = notice.standby;
        this.#emitEvent(notice);
        break;
      case "presence":
        this.connectedSlots[notice.isConnected ? "add" : "delete"](notice.slot);
        this.#emitEvent(notice);
        break;
      case "update": {
        const [state, changedKeys] = this.state.applyChanges(notice);
        this.#setState(state);
        this.#emitEvent({ type: "update", state, changedKeys, writer: notice.writer });
        break;
      }
      case "replied": {
        const pending = this.#pending.get(notice.number);
        if (pending) pending.reply = notice.value;
        break;
      }
      case "replayed": {
        const { first, last, delegation } = notice;
        this.replayedState ??= this.state;
        const numbers = [...this.#pending.keys()].filter((key) => key >= first && key <= last);
        this.#emitEvent({ type: "replayed", count: numbers.length, delegation });
        break;
      }
      case "closed":
        closedHandles.register(this, { driver: this.driver, id: this.id });
        this.handleClientClosed(createError(notice.reason));
        break;
      default:
        this.#emitEvent(value as HandleEvent);
    }
  }

  handleClientClosed(reason: LeaseholdError): void {
    this.driver.listeners.delete(this.id);
    this.connectionState = "disconnected";
    const message = `the transaction's outcome is unknown: ${reason.message}`;
    for (const number of this.#pending.keys())
      this.#rejectTransaction(number, new LeaseholdError("outcome_unknown", message));
    this.closed.resolve(reason);
    this.#emitEvent({ type: "closed", reason });
  }

  #setState(state: State): void {
    this.state = state;
    if (state.sequence >= (this.replayedState?.sequence ?? 0)) this.replayedState = undefined;
  }

  #rejectTransaction(number: number, error: Error): void {
    const pending = this.#pending.get(number);
    pending?.applied.reject(error);
    pending?.committed.reject(error);
    this.#pending.delete(number);
  }

  /** Listeners run in their own microtasks, so one that throws or re-enters corrupts nothing. */
  #emitEvent(event: HandleEvent, listeners: Iterable<Listener> = this.listeners): void {
    for (const listener of listeners) {
      queueMicrotask(() => {
        listener(event);
      });
    }
  }
}
