/** The WebSockets that the core asks for. */

const FRAME_HEADER_BYTES = 4;
/** A peer that does not answer the close frame must not keep the process alive. */
const CLOSE_TIMEOUT_MS = 500;

export interface SocketListener {
  /** The socket accepts output from now on. */
  handleOpen(): void;
  handleInput(bytes: Uint8Array): void;
  handleDisconnect(reason: string): void;
}

export class Socket {
  isOpen = false;
  readonly #socket: WebSocket & { terminate?: () => void };

  constructor(socket: WebSocket, url: string, listener: SocketListener) {
    this.#socket = socket;
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      this.isOpen = true;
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
      this.#socket.send(frames.subarray(start, offset));
    }
  }

  /** The listener is not called again. */
  close(): void {
    const socket = this.#socket;
    socket.onopen = socket.onmessage = socket.onclose = null;
    // Node throws an error event that has no listener.
    socket.onerror = () => undefined;
    socket.close();
    if (socket.terminate) setTimeout(() => socket.terminate?.(), CLOSE_TIMEOUT_MS).unref();
  }
}
