// A minimal client of the binary protocol: postcard encoding, frames, and executor channels.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect } from "node:net";

const wireSource = readFileSync(
  new URL("../../../crates/protocol/src/wire/mod.rs", import.meta.url),
  "utf8",
);
const WIRE_VERSION = Number(/const WIRE_VERSION: u16 = (\d+);/.exec(wireSource)[1]);
/** The magic bytes and the version, with which each side's `Hello` starts. */
export const HELLO_PREFIX = Buffer.from("LSHD\0\0");
HELLO_PREFIX.writeUInt16LE(WIRE_VERSION, 4);

/** A node of another version ignores all requests, so a case would pass without its trigger. */
function exitOnVersionMismatch(firstChunk) {
  if (firstChunk.includes(HELLO_PREFIX)) return;
  console.log(`ERROR: the set-up failed: the node's wire version is not ${WIRE_VERSION}`);
  process.exit(2);
}

export function encodeVarint(number) {
  const bytes = [];
  let rest = BigInt(number);
  for (; rest >= 128n; rest >>= 7n) bytes.push(Number(rest & 127n) | 128);
  return Buffer.from([...bytes, Number(rest)]);
}
/** Concatenates fields. A number is a varint, a string has its length first, and an array is flattened. */
export function encode(...fields) {
  const encodeField = (field) =>
    field instanceof Uint8Array
      ? field
      : typeof field === "string"
        ? encodeBytes(Buffer.from(field))
        : encodeVarint(field);
  return Buffer.concat(fields.flat(Infinity).map(encodeField));
}
export const encodeBytes = (bytes) => Buffer.concat([encodeVarint(bytes.length), bytes]);
export const encodeList = (items) => encode(items.length, items);
export const encodePreamble = (names, releases = []) =>
  encode(0x7f, encodeList(names), encodeList(releases));

export class Connection {
  payloads = [];
  isClosed = false;
  keepsPayloads = true;

  static async open(address, chainId) {
    const connection = new Connection();
    const [host, port] = address.split(":");
    const socket = (connection.socket = connect({ host, port: Number(port), noDelay: true }));
    await once(socket, "connect");
    let input = Buffer.alloc(0);
    socket.on("error", () => {});
    socket.on("close", () => (connection.isClosed = true));
    socket.once("data", exitOnVersionMismatch);
    socket.on("data", (chunk) => {
      if (!connection.keepsPayloads) return;
      input = Buffer.concat([input, chunk]);
      while (input.length >= 4 && input.length >= 4 + input.readUInt32LE(0)) {
        connection.payloads.push(input.subarray(4, 4 + input.readUInt32LE(0)));
        input = input.subarray(4 + input.readUInt32LE(0));
      }
    });
    connection.sendPayload(
      Buffer.concat([HELLO_PREFIX, Buffer.from(chainId, "hex"), Buffer.alloc(16)]),
    );
    return connection;
  }

  sendPayload(payload) {
    const header = Buffer.alloc(4);
    header.writeUInt32LE(payload.length);
    this.socket.write(Buffer.concat([header, payload]));
  }

  takeInput() {
    return Buffer.concat(this.payloads.splice(0));
  }
}

/** `ExecutorRequest::Open`. Without `slot`, the channel only observes. */
export function encodeOpen({
  channel,
  assignment,
  token,
  slot,
  isSubscribed = false,
  holderId = 7,
}) {
  const { number, origin, lease, startHeight } = assignment;
  const claim = slot === undefined ? [0] : [1, Buffer.from([slot]), holderId, 1, 0];
  return encode(
    2,
    channel,
    number,
    origin,
    lease,
    startHeight,
    encodeBytes(Buffer.from(token, "hex")),
    claim,
    +isSubscribed,
    0,
  );
}
/** `ExecutorRequest::Apply`. */
export const encodeApply = (channel, number, operations) =>
  encode(0, channel, number, encodeBytes(operations));
