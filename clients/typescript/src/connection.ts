/** One WebSocket that carries the binary protocol. */

import { equalBytes } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { createInvalidError, type RefusedError } from "./errors.js";
import {
  decodeValues,
  encodeText,
  encodeValue,
  Reader,
  Writer,
  type Codec,
} from "./wire/postcard.js";
import { hello } from "./wire/types.js";
import { MAX_TRANSACTION_BYTES } from "./limits.js";

const MAGIC = encodeText("LSHD");
const WIRE_VERSION = Uint8Array.of(2, 0);

export interface Transport {
  chainId: string;
  createSocket: (url: string) => WebSocket;
}

export interface ConnectionListener<Response> {
  handleMessage(message: Response): void;
  /** Called once. `mismatch` is set if retrying cannot help. */
  handleClose(mismatch?: RefusedError): void;
}

export class Connection<Request, Response> {
  readonly #socket: WebSocket;
  readonly #writer = new Writer();
  readonly #payloads: Uint8Array<ArrayBuffer>[];
  #hasHandshake = false;
  #isClosed = false;
  /** Until it is true, nothing has left this process. */
  hasOpened = false;

  constructor(
    private readonly transport: Transport,
    url: string,
    private readonly codecs: { request: Codec<Request>; response: Codec<Response> },
    private readonly listener: ConnectionListener<Response>,
  ) {
    this.#payloads = [
      encodeValue(hello, {
        magic: MAGIC,
        wireVersion: WIRE_VERSION,
        chainId: transport.chainId,
        nonce: randomBytes(16),
      }),
    ];
    this.#socket = transport.createSocket(url);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      this.hasOpened = true;
      this.#flushPayloads();
    };
    this.#socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      this.#receivePayload(new Uint8Array(data));
    };
    this.#socket.onclose = this.#socket.onerror = () => {
      this.close();
    };
  }

  /** Messages that are sent in one task share a payload, up to the server's frame limit. */
  send(message: Request): void {
    const start = this.#writer.length;
    try {
      this.codecs.request.write(this.#writer, message);
    } catch (error) {
      this.#writer.length = start;
      throw error;
    }
    if (start === 0) {
      queueMicrotask(() => {
        this.#flushPayloads();
      });
    } else if (this.#writer.length > MAX_TRANSACTION_BYTES) {
      this.#writer.length = start;
      this.#flushPayloads();
      this.send(message);
    }
  }

  /** Sends the pending messages, closes the connection and notifies the listener. */
  close(mismatch?: RefusedError): void {
    if (this.#isClosed) return;
    this.#flushPayloads();
    this.#isClosed = true;
    this.#socket.close();
    this.listener.handleClose(mismatch);
  }

  #flushPayloads(): void {
    if (this.#writer.length > 0) this.#payloads.push(this.#writer.takeBytes());
    if (!this.hasOpened || this.#isClosed) return;
    for (const payload of this.#payloads.splice(0)) this.#socket.send(payload);
  }

  #receivePayload(payload: Uint8Array): void {
    if (!this.#hasHandshake) {
      this.#checkHandshake(payload);
      return;
    }
    for (const message of decodeValues(this.codecs.response, payload)) {
      if (this.#isClosed) return;
      this.listener.handleMessage(message);
    }
  }

  #checkHandshake(payload: Uint8Array): void {
    this.#hasHandshake = true;
    if (!equalBytes(payload.subarray(0, 6), Uint8Array.of(...MAGIC, ...WIRE_VERSION))) {
      this.close(
        createInvalidError(
          `${this.#socket.url} does not speak version ${String(WIRE_VERSION[0])} of the Leasehold protocol`,
        ),
      );
      return;
    }
    const { chainId } = hello.read(new Reader(payload));
    if (chainId !== this.transport.chainId) {
      this.close(
        createInvalidError(
          `${this.#socket.url} is on chain ${chainId}, not ${this.transport.chainId}`,
        ),
      );
    }
  }
}
