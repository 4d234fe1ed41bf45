// Usage: node broadcast.js PORT SEAT_COUNT
// One room without a state. It prints each seat's path, and broadcasts a message for each line of its
// input, which has the message's byte and its length.

import { createInterface } from "node:readline";
import { Room, Server, matchMaker } from "@colyseus/core";
import { WebSocketTransport } from "@colyseus/ws-transport";

const [port, seatCount] = process.argv.slice(2).map(Number);

class Broadcast extends Room {
  onCreate() {
    this.patchRate = null;
    this.seatReservationTimeout = 600;
    createInterface(process.stdin).on("line", (line) => {
      const [byte, length] = line.split(" ").map(Number);
      this.broadcastBytes(0, Buffer.alloc(length, byte), {});
    });
  }
}

// The receivers answer no ping.
const transport = new WebSocketTransport({ pingInterval: 0 });
const server = new Server({ transport, greet: false, gracefullyShutdown: false });
server.define("broadcast", Broadcast);
await server.listen(port, "127.0.0.1");
const room = await matchMaker.createRoom("broadcast", {});
for (let index = 0; index < seatCount; index++) {
  const { sessionId } = await matchMaker.reserveSeatFor(room, {});
  console.log(`/${room.processId}/${room.roomId}?sessionId=${sessionId}`);
}
