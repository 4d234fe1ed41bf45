import assert from "node:assert/strict";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import { Transaction } from "../dist/index.js";
import { startFixture } from "./fixture.js";

const { client, createClient, stop } = await startFixture();
after(stop);

test("a watch of a delegation gets whole values, and downloads only what its checkpoints change", async () => {
  const keys = Array.from({ length: 40 }, (_, index) => `watched/${index}`);
  const putAll = (byte) =>
    keys.reduce(
      (all, key) => all.put(key, new Uint8Array(500).fill(byte, 0, 2)),
      new Transaction(),
    );
  const game = await client.delegate("watched", { keys, transaction: putAll(0) });
  let receivedBytes = 0;
  const createSocket = (url) =>
    new WebSocket(url).on("message", (data) => (receivedBytes += data.byteLength));
  const watcher = await createClient({ key: undefined, createSocket });
  const blocks = watcher.watch({ delegation: game.number }, (await client.read(keys)).height);
  const sizes = [];
  for (let byte = 1; byte <= 8; byte++) {
    // An addition of keys ends the deltas from the first snapshot.
    if (byte === 5) await game.addKeys(["watched/added"]);
    const { height } = await (await game.apply(putAll(byte))).committed;
    let block;
    do block = (await blocks.next()).value;
    while (block.height < height);
    const expected = await client.read(keys);
    assert.deepEqual(block.records.keys, keys.toSorted());
    for (const key of keys) {
      assert.deepEqual(block.records.getValue(key), expected.getValue(key));
      assert.equal(block.records.getVersion(key), expected.getVersion(key));
    }
    sizes.push(receivedBytes);
  }
  await blocks.return();
  for (const index of [3, 7]) assert.ok(sizes[index] - sizes[index - 1] < 1000, `${sizes}`);
});
