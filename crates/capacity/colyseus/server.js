// The benchmark's game as a Colyseus room. It answers each message of its parent with its CPU time.

import { randomBytes } from "node:crypto";
import { Room, Server } from "@colyseus/core";
import { schema, t } from "@colyseus/schema";
import { WebSocketTransport } from "@colyseus/ws-transport";
import { UNIT_BYTES, UNIT_COUNT, applyInput, applyTick, decodeUnit } from "./rules.js";

const TICK_MS = 100;
const Unit = schema(
  {
    x: t.uint16(),
    y: t.uint16(),
    health: t.uint16(),
    target: t.uint8(),
    deaths: t.uint8(),
    goalX: t.uint16(),
    goalY: t.uint16(),
  },
  "Unit",
);
const State = schema({ units: t.array(Unit) }, "State");

class Skirmish extends Room {
  onCreate() {
    const createUnit = () => new Unit(decodeUnit(randomBytes(UNIT_BYTES)));
    // A plain array is faster to index than the state's.
    const units = Array.from({ length: UNIT_COUNT }, createUnit);
    this.state = new State();
    this.state.units.push(...units);
    this.onMessageBytes(0, (/** @type {import("@colyseus/core").Client} */ client, input) => {
      applyInput(units, this.clients.indexOf(client), input);
      client.send(0);
    });
    // One patch per tick, which also carries the inputs' changes, as on an executor.
    this.setSimulationInterval(() => {
      applyTick(units);
      this.broadcastPatch();
    }, TICK_MS);
    this.patchRate = null;
  }
}

const transport = new WebSocketTransport();
const server = new Server({ transport, greet: false, gracefullyShutdown: false });
server.define("skirmish", Skirmish);
await server.listen(0, "127.0.0.1");
process.on("message", () => process.send(process.cpuUsage()));
process.on("disconnect", () => process.exit());
process.send(transport.server.address().port);
