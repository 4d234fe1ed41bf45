/** Runs one client of the core: it supplies the clock, the timer and the sockets. */

import { createDeferred, type Deferred } from "../async.js";
import { createInvalidError, LeaseholdError } from "../errors.js";
import { createError, type ErrorFields } from "../outcome-errors.js";
import { encodeText } from "../text.js";
import {
  copyToBuffer,
  discardCore,
  getCore,
  readCounter,
  readUint32,
  type CoreExports,
  type Pointer,
} from "./module.js";
import { SocketUrls } from "./socket-urls.js";
import { Socket, type SocketFactory } from "./sockets.js";
import { createValue, readTerminatedText, readValue, viewContents } from "./values.js";

/** `LeaseholdEventKind`. */
const enum EventKind {
  Result,
  Error,
  Applied,
  Committed,
  Failed,
  Notice,
  Connect,
  Transmit,
  Disconnect,
}

/** The offsets of the fields of `LeaseholdEvent`. */
const enum EventField {
  Kind = 0,
  IsSequenceExact = 4,
  Id = 8,
  First = 16,
  Last = 24,
  Delegation = 32,
  Sequence = 40,
  Height = 48,
  Value = 56,
}

function readEventKind(event: Pointer): EventKind {
  // eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- the core's own enum
  return readUint32(event + EventField.Kind);
}

/** Receives the events of one handle. `first` and `last` are transaction numbers. */
export interface HandleListener {
  handleApplied(
    first: number,
    last: number,
    delegation: number,
    lastSequence: number,
    isSequenceExact: boolean,
  ): void;
  handleCommitted(last: number, delegation: number, sequence: number, height: number): void;
  handleFailed(first: number, last: number, error: Error): void;
  handleNotice(notice: unknown): void;
  handleClientClosed(reason: LeaseholdError): void;
}

export interface DriverOptions {
  ledgerUrls: readonly string[];
  archiveUrls: readonly string[];
  createSocket?: SocketFactory;
}

/** The target of the calls that address no handle or stream. */
export const CLIENT_TARGET = 0;
const CLOSED_MESSAGE = "the client is closed";
/** A timer that fires this much too late shows that the browser throttles the page. */
const THROTTLING_THRESHOLD_MS = 500;
/** How long a closed client keeps trying to abandon the matches of its failed `delegate` calls. */
const MAX_ABANDONMENT_TIME_MS = 60_000;

export class Driver {
  /** They share one instance of the core, so a trap ends all of them. */
  static readonly #openDrivers = new Set<Driver>();
  readonly listeners = new Map<number, HandleListener>();
  readonly #core: CoreExports = getCore();
  readonly #options: DriverOptions;
  readonly #calls = new Map<number, Deferred<unknown>>();
  readonly #sockets = new Map<number, Socket>();
  /** 0 once the client is freed. */
  #client: Pointer;
  /** Present once the client is closed. */
  #freeDeadline?: number;
  #timer?: ReturnType<typeof setTimeout>;
  #timerDeadline = Infinity;
  readonly #socketUrls: SocketUrls;
  #isFlushQueued = false;

  constructor(options: DriverOptions, coreOptions: object) {
    this.#options = options;
    this.#socketUrls = new SocketUrls(options.ledgerUrls, options.archiveUrls);
    const input = createValue({
      ...coreOptions,
      nodeCount: this.#socketUrls.nodeCount,
      hasProxy: this.#socketUrls.hasProxy,
      archiveCount: options.archiveUrls.length,
      seed: crypto.getRandomValues(new Uint8Array(32)),
    });
    this.#client = this.#core.leasehold_create_hosted_client(input, performance.now());
    if (!this.#client) throw this.#readLastError();
    Driver.#openDrivers.add(this);
  }

  get isOpen(): boolean {
    return this.#client !== 0 && this.#freeDeadline === undefined;
  }

  /** Starts a call. If it creates a handle or a stream, `id` names that too. */
  startCall<T>(target: number, method: string, input?: object): { id: number; result: Promise<T> } {
    const id = this.#callCore(() =>
      Number(this.#core.leasehold_start_call(...this.#prepareCall(target, method, input))),
    );
    const call = createDeferred<unknown>();
    this.#calls.set(id, call);
    this.#timer ??= setTimeout(this.#handleTimeout);
    return { id, result: call.promise as Promise<T> };
  }

  async call<T>(target: number, method: string, input?: object): Promise<T> {
    return this.startCall<T>(target, method, input).result;
  }

  /** Calls a method that needs no I/O. */
  callSync(target: number, method: string, input?: object): unknown {
    const event = this.#callCore(() =>
      this.#core.leasehold_call(...this.#prepareCall(target, method, input), 0),
    );
    const value = readValue(readUint32(event + EventField.Value));
    const kind = readEventKind(event);
    if (kind === EventKind.Error) throw createError(value as ErrorFields);
    return value;
  }

  /** Yields the items of the stream that `method` creates. */
  async *iterateStream<T>(method: string, input: object): AsyncGenerator<T, void> {
    const { id, result } = this.startCall(CLIENT_TARGET, method, input);
    try {
      await result;
      for (let item; (item = await this.call<T | null>(id, "next")) !== null;) yield item;
    } finally {
      this.release(id);
    }
  }

  /** Returns the transaction's number. A `result` makes it the last one. */
  submit(handle: number, operations: Uint8Array, result?: Uint8Array): number {
    this.#checkOpen();
    let input = operations;
    if (result) {
      input = new Uint8Array(operations.length + result.length);
      input.set(operations);
      input.set(result, operations.length);
    }
    const address = copyToBuffer(input);
    const number = this.#callCore(() =>
      this.#core.leasehold_submit(
        this.#client,
        BigInt(handle),
        address,
        operations.length,
        result ? address + operations.length : 0,
        result?.length ?? 0,
      ),
    );
    if (number === 0n) throw this.#readLastError();
    this.#queueFlush();
    return Number(number);
  }

  /** Frees a handle or a stream. */
  release(id: number): void {
    this.#runCore(() => {
      this.#core.leasehold_release(this.#client, BigInt(id));
    });
    this.#queueFlush();
  }

  close(): void {
    this.#freeDeadline ??= performance.now() + MAX_ABANDONMENT_TIME_MS;
    for (const id of [...this.listeners.keys(), ...this.#calls.keys()]) this.release(id);
    this.#runCore(() => {
      // The executors need the releases of the slots, which are part of this output.
      for (const id of this.#sockets.keys()) this.#transmitOutput(id);
      this.#freeIfDue();
      this.#failPendingWork(createInvalidError(CLOSED_MESSAGE));
    });
  }

  /** A closed client runs on until it has abandoned the matches that no caller has received. */
  #freeIfDue(): void {
    if (
      this.#freeDeadline === undefined ||
      (performance.now() < this.#freeDeadline &&
        this.#core.leasehold_has_background_work(this.#client))
    )
      return;
    this.#core.leasehold_free_client(this.#client);
    this.#stopWork();
  }

  #stopWork(): void {
    Driver.#openDrivers.delete(this);
    this.#client = 0;
    clearTimeout(this.#timer);
    for (const socket of this.#sockets.values()) socket.close();
    this.#sockets.clear();
  }

  #failPendingWork(reason: LeaseholdError): void {
    for (const listener of this.listeners.values()) listener.handleClientClosed(reason);
    for (const call of this.#calls.values())
      call.reject(new LeaseholdError("outcome_unknown", `${reason.message}, without an answer`));
    for (const table of [this.listeners, this.#calls]) table.clear();
  }

  /** Closes every client if `error` is a trap, which is how a panic arrives. Rethrows any other. */
  #handleTrap(error: unknown): Error {
    if (!(error instanceof WebAssembly.RuntimeError)) throw error;
    const message = this.#core.leasehold_get_panic_message();
    const cause = message ? readTerminatedText(message) : error.message;
    const text = `the client failed with an internal error, so create another: ${cause}`;
    const reason = new LeaseholdError("outcome_unknown", text);
    discardCore();
    for (const driver of Driver.#openDrivers) {
      driver.#stopWork();
      driver.#failPendingWork(reason);
    }
    return reason;
  }

  /** For a call of the application, which gets the error. */
  #callCore<T>(call: () => T): T {
    try {
      return call();
    } catch (error) {
      throw this.#handleTrap(error);
    }
  }

  /** For a timer or a socket's event, in which an exception would end a Node process. */
  #runCore(run: () => void): void {
    try {
      if (this.#client) run();
    } catch (error) {
      this.#handleTrap(error);
    }
  }

  #checkOpen(): void {
    if (!this.isOpen) throw createInvalidError(CLOSED_MESSAGE);
  }

  #readLastError(): Error {
    return createError(readValue(this.#core.leasehold_get_last_error()) as ErrorFields);
  }

  /** Returns the first arguments of the functions that call a method. */
  #prepareCall(
    target: number,
    method: string,
    input: object = {},
  ): [Pointer, bigint, Pointer, Pointer] {
    this.#checkOpen();
    const value = createValue(input);
    this.#core.leasehold_set_time(this.#client, performance.now());
    const name = copyToBuffer(encodeText(method));
    this.#queueFlush();
    return [this.#client, BigInt(target), name, value];
  }

  /** Everything that one task submits shares a message per connection. */
  #queueFlush(): void {
    if (this.#isFlushQueued) return;
    this.#isFlushQueued = true;
    queueMicrotask(() => {
      this.#isFlushQueued = false;
      this.#advanceCore(() => {
        // The application's own activity also replaces a timer that the host delays.
        if (performance.now() > this.#timerDeadline + THROTTLING_THRESHOLD_MS)
          this.#core.leasehold_handle_timeout(this.#client);
      });
    });
  }

  #flushEvents(): void {
    for (let event; this.#client && (event = this.#core.leasehold_poll_event(this.#client, 0));)
      this.#dispatchEvent(event);
  }

  /** The timer stops while the client has no work, so that it does not keep a process alive. */
  readonly #handleTimeout = (): void => {
    this.#advanceCore(() => {
      const delayMs = this.#core.leasehold_handle_timeout(this.#client);
      const isIdle =
        this.#calls.size + this.listeners.size + this.#sockets.size === 0 &&
        !this.#core.leasehold_has_background_work(this.#client);
      if (isIdle) [this.#timer, this.#timerDeadline] = [undefined, Infinity];
      else this.#restartTimer(delayMs);
      this.#freeIfDue();
    });
  };

  /**
   * Browsers run a hidden page's timers once a second, but once a minute if each was set by the one
   * before. A message in between breaks that chain.
   */
  #restartTimer(delayMs: number): void {
    const isThrottled = performance.now() > this.#timerDeadline + THROTTLING_THRESHOLD_MS;
    this.#timerDeadline = performance.now() + delayMs;
    const startTimer = (): void => {
      if (this.#client) this.#timer = setTimeout(this.#handleTimeout, delayMs);
    };
    if (isThrottled && "MessageChannel" in globalThis) {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = () => {
        port1.close();
        startTimer();
      };
      port2.postMessage(null);
    } else startTimer();
  }

  /** Passes the time and then an input to the core, and dispatches what they cause. */
  #advanceCore(passInput: () => void): void {
    this.#runCore(() => {
      this.#core.leasehold_set_time(this.#client, performance.now());
      passInput();
      this.#flushEvents();
    });
  }

  /** It runs no application code, so nothing calls into the core while `event` is read. */
  #dispatchEvent(event: Pointer): void {
    const kind = readEventKind(event);
    const id = readCounter(event + EventField.Id);
    const first = readCounter(event + EventField.First);
    const last = readCounter(event + EventField.Last);
    const delegation = readCounter(event + EventField.Delegation);
    const sequence = readCounter(event + EventField.Sequence);
    const value = readValue(readUint32(event + EventField.Value));
    switch (kind) {
      case EventKind.Result:
        this.#calls.get(id)?.resolve(value);
        this.#calls.delete(id);
        break;
      case EventKind.Error:
        this.#calls.get(id)?.reject(createError(value as ErrorFields));
        this.#calls.delete(id);
        break;
      case EventKind.Applied: {
        const isExact = (readUint32(event + EventField.IsSequenceExact) & 0xff) !== 0;
        this.listeners.get(id)?.handleApplied(first, last, delegation, sequence, isExact);
        break;
      }
      case EventKind.Committed: {
        const height = readCounter(event + EventField.Height);
        this.listeners.get(id)?.handleCommitted(last, delegation, sequence, height);
        break;
      }
      case EventKind.Failed:
        this.listeners.get(id)?.handleFailed(first, last, createError(value as ErrorFields));
        break;
      case EventKind.Notice:
        this.listeners.get(id)?.handleNotice(value);
        break;
      case EventKind.Connect:
        this.#openSocket(id, value as number | string);
        break;
      case EventKind.Transmit:
        this.#transmitOutput(id);
        break;
      case EventKind.Disconnect:
        this.#sockets.get(id)?.close();
        this.#sockets.delete(id);
    }
  }

  /** `peer` is the index of a ledger node, or the address of an executor or a relay. */
  #openSocket(id: number, peer: number | string): void {
    const { createSocket } = this.#options;
    let url = String(peer);
    const connection = BigInt(id);
    const handleDisconnect = (reason: string): void => {
      this.#advanceCore(() => {
        const text = copyToBuffer(encodeText(reason));
        this.#core.leasehold_handle_disconnect(this.#client, connection, text);
      });
    };
    try {
      url = this.#socketUrls.getUrl(peer);
      const socket = new Socket(url, createSocket, {
        handleOpen: () => {
          this.#runCore(() => {
            this.#transmitOutput(id);
          });
        },
        handleInput: (bytes) => {
          this.#advanceCore(() => {
            const address = copyToBuffer(bytes);
            this.#core.leasehold_handle_input(this.#client, connection, address, bytes.length);
          });
        },
        handleDisconnect,
      });
      this.#sockets.set(id, socket);
    } catch (error) {
      queueMicrotask(() => {
        handleDisconnect(`${url}: ${String(error)}`);
      });
    }
  }

  #transmitOutput(id: number): void {
    const socket = this.#sockets.get(id);
    if (!socket?.isOpen) return;
    // A copy, because a socket may queue the array.
    const output = viewContents(this.#core.leasehold_take_output(this.#client, BigInt(id)));
    socket.sendFrames(output.slice());
  }
}
