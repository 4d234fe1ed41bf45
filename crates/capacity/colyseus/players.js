// Five players per room, who each send 2 inputs/s and receive every tick. Its parent sends the
// seconds to measure, and gets the acknowledgements' latencies and the number of patches.

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@colyseus/sdk";
import { INPUT_BYTES } from "./rules.js";

const [PLAYER_COUNT, INPUT_PERIOD_MS] = [5, 500];
const [port, roomCount] = process.argv.slice(2).map(Number);
const client = new Client(`http://127.0.0.1:${port}`);
/** @type {{ latencies: number[], patchCount: number }} */
let sample = { latencies: [], patchCount: 0 };

/** @param {import("@colyseus/sdk").Room} room */
async function playInRoom(room) {
  /** @type {number[]} */
  const sendTimes = [];
  room.onMessage(0, () => sample.latencies.push(performance.now() - sendTimes.shift()));
  // Decoding would delay this process, and so add to the latencies that it measures.
  room.serializer.patch = () => sample.patchCount++;
  await sleep(Math.random() * INPUT_PERIOD_MS);
  setInterval(() => {
    sendTimes.push(performance.now());
    room.sendBytes(0, randomBytes(INPUT_BYTES));
  }, INPUT_PERIOD_MS);
}

process.on("disconnect", () => process.exit());
for (let index = 0; index < roomCount; index++) {
  const first = await client.create("skirmish");
  const others = Array.from({ length: PLAYER_COUNT - 1 }, () => client.joinById(first.roomId));
  [first, ...(await Promise.all(others))].forEach(playInRoom);
}
process.send("ready");
const [seconds] = await once(process, "message");
sample = { latencies: [], patchCount: 0 };
await sleep(seconds * 1000);
process.send({
  ...sample,
  tickFraction: sample.patchCount / (roomCount * PLAYER_COUNT * 10 * seconds),
});
