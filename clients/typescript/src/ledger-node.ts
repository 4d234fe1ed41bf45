/** Requests to one ledger node, over a connection that is opened on demand. */

import { createDeferred, raceTimeout } from "./async.js";
import { Connection, type Transport } from "./connection.js";
import type { RefusedError } from "./errors.js";
import {
  ledgerRequest,
  ledgerResponse,
  type LedgerRequest,
  type LedgerResponse,
} from "./wire/ledger.js";

/** A node that failed to answer is tried last for this long. */
const AVOIDANCE_MS = 5000;

/** `wasSent` is false only if the request certainly did not reach the node. */
export type NodeResponse =
  | Exclude<LedgerResponse, { type: "disconnect" | "feedBlock" | "credit" }>
  | { type: "lost"; wasSent: boolean };

export class LedgerNode {
  /** Set while the node is known to have another chain or protocol version. */
  mismatch?: RefusedError;
  readonly #url: string;
  readonly #listeners = new Map<number, (response: NodeResponse) => void>();
  #connection?: Connection<LedgerRequest, LedgerResponse>;
  #nextId = 1;
  #lastMessageTime = -Infinity;
  #lastFailureTime = -Infinity;

  constructor(
    private readonly transport: Transport,
    baseUrl: string,
  ) {
    this.#url = `${baseUrl.replace(/^http/, "ws").replace(/\/$/, "")}/v1/socket`;
  }

  get isAvoided(): boolean {
    return performance.now() - this.#lastFailureTime < AVOIDANCE_MS;
  }

  avoid(): void {
    this.#lastFailureTime = performance.now();
  }

  /** Passes the request's responses to `listener` until the returned function is called. */
  startRequest(
    createRequest: (id: number) => LedgerRequest,
    listener: (response: NodeResponse) => void,
  ): () => void {
    const id = this.#nextId++;
    const request = createRequest(id);
    const connection = (this.#connection ??= this.#connect());
    connection.send(request);
    this.#listeners.set(id, listener);
    return () => {
      if (this.#listeners.delete(id) && request.type === "watch")
        connection.send({ type: "cancel", value: { id } });
    };
  }

  async sendRequest(
    createRequest: (id: number) => LedgerRequest,
    timeoutMs: number,
  ): Promise<NodeResponse> {
    const response = createDeferred<NodeResponse>();
    const stopRequest = this.startRequest(createRequest, response.resolve);
    const result = await raceTimeout(response.promise, timeoutMs);
    if (!result) {
      this.dropIfSilent(timeoutMs);
      response.resolve({ type: "lost", wasSent: true });
    }
    stopRequest();
    return response.promise;
  }

  /** A connection through a partition never reports an error, so silence has to end it. */
  dropIfSilent(durationMs: number): void {
    this.avoid();
    if (performance.now() - this.#lastMessageTime >= durationMs) this.disconnect();
  }

  disconnect(): void {
    this.#connection?.close();
  }

  #connect(): Connection<LedgerRequest, LedgerResponse> {
    const connection: Connection<LedgerRequest, LedgerResponse> = new Connection(
      this.transport,
      this.#url,
      { request: ledgerRequest, response: ledgerResponse },
      {
        handleMessage: (message) => {
          this.#lastMessageTime = performance.now();
          if (
            message.type === "disconnect" ||
            message.type === "feedBlock" ||
            message.type === "credit"
          )
            connection.close();
          else this.#listeners.get(message.value.id)?.(message);
        },
        handleClose: (mismatch) => {
          this.mismatch = mismatch;
          this.#connection = undefined;
          this.avoid();
          const listeners = [...this.#listeners.values()];
          this.#listeners.clear();
          for (const listener of listeners)
            listener({ type: "lost", wasSent: connection.hasOpened });
        },
      },
    );
    return connection;
  }
}
