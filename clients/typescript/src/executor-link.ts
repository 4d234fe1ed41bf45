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

export interface ChannelListener {
  handleResponse(response: ChannelResponse): void;
  /** The channel no longer exists, and its unanswered requests may or may not have arrived. */
  handleDisconnect(): void;
}

export class ExecutorLink {
  /** Unknown until the ledger has reported the lease's address. */
  url?: string;
  /** A height that the ledger reached after the present silence began. */
  silenceHeight?: number;
  /** A channel that is closing has no listener, and keeps its ID until the executor confirms. */
  readonly #channels = new Map<number, ChannelListener | null>();
  #freeIds: number[] = [];
  #connection?: Connection<ExecutorRequest, ExecutorResponse>;
  #connectTime = 0;
  #lastMessageTime = performance.now();
  #isSuspended = false;

  constructor(
    private readonly transport: Transport,
    readonly lease: number,
  ) {}

  get silenceMs(): number {
    return performance.now() - this.#lastMessageTime;
  }

  get isHealthy(): boolean {
    return !this.#isSuspended && this.silenceMs < SILENCE_MS;
  }

  /** Returns the ID of a new channel, or `undefined` while the executor's address is unknown. */
  addChannel(listener: ChannelListener): number | undefined {
    if (this.url === undefined) return undefined;
    this.#connection ??= this.#connect(this.url);
    const id = this.#freeIds.pop() ?? this.#channels.size;
    this.#channels.set(id, listener);
    return id;
  }

  closeChannel(channel: number): void {
    this.#channels.set(channel, null);
    this.send({ type: "close", value: { channel } });
  }

  send(request: ExecutorRequest): void {
    this.#connection?.send(request);
  }

  dropIfSilent(): void {
    if (Math.min(this.silenceMs, performance.now() - this.#connectTime) > RECONNECT_SILENCE_MS)
      this.disconnect();
  }

  disconnect(): void {
    this.#connection?.fail();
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
          for (const listener of listeners) listener?.handleDisconnect();
        },
      },
    );
  }

  #dispatchMessage(message: ExecutorResponse): void {
    this.#lastMessageTime = performance.now();
    this.silenceHeight = undefined;
    if (message.type === "disconnect") {
      this.disconnect();
    } else if (message.type === "heartbeat") {
      this.#isSuspended = message.value.isSuspended || message.value.lease !== this.lease;
    } else {
      const { channel } = message.value;
      const listener = this.#channels.get(channel);
      if (message.type === "closed" && this.#channels.delete(channel)) this.#freeIds.push(channel);
      listener?.handleResponse(message);
    }
  }
}
