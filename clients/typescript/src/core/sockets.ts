/** The WebSockets that the core asks for. */

import { chooseSocketUrl, recordFailure, recordSuccess } from "./reachability.js";

const FRAME_HEADER_BYTES = 4;
/** A peer that does not answer the close frame must not keep the process alive. */
const CLOSE_TIMEOUT_MS = 500;

export interface SocketListener {
  /** The socket accepts output from now on. */
  handleOpen(): void;
  handleInput(bytes: Uint8Array): void;
  handleDisconnect(reason: string): void;
}

export type SocketFactory = (url: string) => WebSocket;

export class Socket {
  isOpen = false;
  #socket?: WebSocket & { terminate?: () => void };
  readonly #probe = new AbortController();
  readonly #url: string;
  /** Its failure then delays no WebSocket to `#url`. */
  #isRespelled = false;

  constructor(url: string, createSocket: SocketFactory | undefined, listener: SocketListener) {
    this.#url = url;
    const { signal } = this.#probe;
    const openSocket = (socketUrl?: string): void => {
      if (signal.aborted) return;
      if (socketUrl === undefined) throw new Error("the connection failed");
      this.#isRespelled = socketUrl !== url;
      this.#attachSocket(createSocket?.(socketUrl) ?? new WebSocket(socketUrl), listener);
    };
    const choice = chooseSocketUrl(url, signal);
    if (typeof choice !== "object") openSocket(choice);
    else
      choice.then(openSocket).catch(() => {
        if (!signal.aborted) listener.handleDisconnect(`${url}: the connection failed`);
      });
  }

  #attachSocket(socket: WebSocket, listener: SocketListener): void {
    const url = this.#url;
    this.#socket = socket;
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      this.isOpen = true;
      recordSuccess(url);
      listener.handleOpen();
    };
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      listener.handleInput(new Uint8Array(data));
    };
    // Browsers hide the cause of a failure from scripts. Node names it.
    socket.onerror = (event: Event & { message?: string }) => {
      listener.handleDisconnect(`${url}: ${event.message ?? "the connection failed"}`);
    };
    socket.onclose = () => {
      listener.handleDisconnect(`${url}: the connection was closed`);
    };
  }

  /** Sends the payload of each length-prefixed frame in `frames` as one message. */
  sendFrames(frames: Uint8Array<ArrayBuffer>): void {
    const view = new DataView(frames.buffer, frames.byteOffset, frames.length);
    for (let offset = 0; offset < frames.length;) {
      const start = offset + FRAME_HEADER_BYTES;
      offset = start + view.getUint32(offset, true);
      this.#socket?.send(frames.subarray(start, offset));
    }
  }

  /** The listener is not called again. */
  close(): void {
    const socket = this.#socket;
    this.#probe.abort();
    if (!socket) return;
    // Only the runtime's own WebSocket can be a browser's. `createSocket` may have changed its URL.
    const isNative = "WebSocket" in globalThis && socket instanceof WebSocket;
    if (isNative && !this.isOpen && !this.#isRespelled) recordFailure(this.#url, socket.url);
    socket.onopen = socket.onmessage = socket.onclose = null;
    // Node throws an error event that has no listener.
    socket.onerror = () => undefined;
    socket.close();
    if (socket.terminate) setTimeout(() => socket.terminate?.(), CLOSE_TIMEOUT_MS).unref();
  }
}
