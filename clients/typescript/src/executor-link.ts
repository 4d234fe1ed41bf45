/** The connection to one lease's executor, shared by all handles on that lease. */

import { Connection, type Transport } from "./connection.js";
import {
  executorRequest,
  executorResponse,
  type ChannelResponse,
  type ExecutorRequest,
  type ExecutorResponse,
} from "./wire/executor.js";

/** Two missed heartbeats. The handles then ask the ledger about their delegations. */
const SILENCE_MS = 1000;
/** After this long without a message the connection is replaced. */
const RECONNECT_SILENCE_MS = 4000;
const REVOKE_SILENCE_MS = 3000;
/**
 * The client must have reached the ledger throughout this much of the silence. Otherwise the
 * client itself was cut off, and its executor connection gets time to recover.
 */
const MIN_LEDGER_CONTACT_MS = 1200;
const MAX_LEDGER_ANSWER_AGE_MS = 2000;

export interface ChannelListener {
  handleResponse(response: ChannelResponse): void;
  /** The channel no longer exists, and its unanswered requests may or may not have arrived. */
  handleDisconnect(): void;
}

export class ExecutorLink {
  /** Unknown until the ledger has reported the lease's address. */
  url?: string;
  /** The ledger's first answer since the present silence began, and the time of its latest. */
  #silence?: { height: number; firstAnswerTime: number; lastAnswerTime: number };
  /**
   * A channel without a listener keeps its ID until the executor closes it. One that was abandoned
   * before `opened` cannot send `close` yet.
   */
  readonly #channels = new Map<number, ChannelListener | "abandoned" | "closing">();
  #freeIds: number[] = [];
  #connection?: Connection<ExecutorRequest, ExecutorResponse>;
  #connectTime = 0;
  #lastMessageTime = performance.now();
  #isSuspended = false;

  constructor(
    private readonly transport: Transport,
    readonly lease: number,
  ) {}

  get #silenceMs(): number {
    return performance.now() - this.#lastMessageTime;
  }

  get isHealthy(): boolean {
    return !this.#isSuspended && this.#silenceMs < SILENCE_MS;
  }

  /**
   * Records that the ledger has a renewal of the lease at `renewalHeight`, as of `height`. Returns
   * whether the executor keeps renewing while it is silent to this client.
   */
  observeRenewal(height: number, renewalHeight: number): boolean {
    const now = performance.now();
    if (!this.#silence || now - this.#silence.lastAnswerTime > MAX_LEDGER_ANSWER_AGE_MS)
      this.#silence = { height, firstAnswerTime: now, lastAnswerTime: now };
    this.#silence.lastAnswerTime = now;
    return (
      this.#silenceMs >= REVOKE_SILENCE_MS &&
      renewalHeight > this.#silence.height &&
      now - this.#silence.firstAnswerTime >= MIN_LEDGER_CONTACT_MS
    );
  }

  /** Returns the ID of a new channel, or `undefined` while the executor's address is unknown. */
  addChannel(listener: ChannelListener): number | undefined {
    if (this.url === undefined) return undefined;
    this.#connection ??= this.#connect(this.url);
    const id = this.#freeIds.pop() ?? this.#channels.size;
    this.#channels.set(id, listener);
    return id;
  }

  /** Ends an open channel. Its slot's next holder then needs no new epoch. */
  releaseChannel(channel: number): void {
    this.#channels.set(channel, "closing");
    this.send({ type: "release", value: { channel } });
  }

  /** Ends a channel that has not opened. */
  abandonChannel(channel: number): void {
    this.#channels.set(channel, "abandoned");
  }

  send(request: ExecutorRequest): void {
    this.#connection?.send(request);
  }

  dropIfSilent(): void {
    if (Math.min(this.#silenceMs, performance.now() - this.#connectTime) > RECONNECT_SILENCE_MS)
      this.disconnect();
  }

  disconnect(): void {
    this.#connection?.close();
  }

  #connect(url: string): Connection<ExecutorRequest, ExecutorResponse> {
    this.#connectTime = performance.now();
    return new Connection(
      this.transport,
      url,
      { request: executorRequest, response: executorResponse },
      {
        handleMessage: (message) => {
          this.#dispatchMessage(message);
        },
        handleClose: () => {
          const listeners = [...this.#channels.values()];
          this.#connection = undefined;
          this.#channels.clear();
          this.#freeIds = [];
          for (const listener of listeners)
            if (typeof listener === "object") listener.handleDisconnect();
        },
      },
    );
  }

  #dispatchMessage(message: ExecutorResponse): void {
    this.#lastMessageTime = performance.now();
    this.#silence = undefined;
    if (message.type === "disconnect") {
      this.disconnect();
    } else if (message.type === "heartbeat") {
      this.#isSuspended = message.value.isSuspended || message.value.lease !== this.lease;
    } else {
      const { channel } = message.value;
      const listener = this.#channels.get(channel);
      if (message.type === "closed" && this.#channels.delete(channel)) this.#freeIds.push(channel);
      if (typeof listener === "object") listener.handleResponse(message);
      else if (listener === "abandoned" && message.type === "opened") this.releaseChannel(channel);
    }
  }
}
