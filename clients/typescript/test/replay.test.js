import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Transaction } from "../dist/index.js";
import { loadProfile } from "../dist/node.js";
import { startFixture, waitForEvent } from "./fixture.js";

const MARKER = "the first replayed transaction";
const increment = (key) => new Transaction().add(key, 1);

/** Queues what `socket` sends, until the returned function is called. */
function delaySends(socket) {
  const payloads = [];
  socket.send = (payload) => payloads.push(payload.slice());
  return () => {
    delete socket.send;
    for (const payload of payloads) socket.send(payload);
  };
}

/**
 * Kills the executor of a handle with four uncommitted transactions. On the successor, another
 * writer puts `item` before the replay arrives, so the guard of the second transaction fails.
 * From then on, the handle receives only the executor's messages that `filter` accepts.
 */
async function startRejectedReplay(context, { subscribe = false, filter = () => true }) {
  const { cluster, client: otherClient, createClient, stop } = await startFixture();
  context.after(stop);
  const { createSocket } = await loadProfile(cluster.profilePath);
  let [isKilled, isReleased, releaseSends] = [false, false];
  const client = await createClient({
    createSocket(url) {
      const socket = createSocket(url);
      if (!isKilled || url.endsWith("/v1/socket")) return socket;
      const emit = socket.emit.bind(socket);
      socket.emit = (name, ...values) =>
        (name !== "message" || !isReleased || filter(Buffer.from(values[0]), socket)) &&
        emit(name, ...values);
      // Only a transaction has this value, so everything up to the replay passes.
      const send = socket.send.bind(socket);
      socket.send = (payload) => {
        if (!Buffer.from(payload).includes(MARKER) || releaseSends) return send(payload);
        releaseSends = delaySends(socket);
        socket.send(payload);
      };
      return socket;
    },
  });
  const game = await client.delegate("match", {
    keys: ["count", "item", "marker"],
    executor: "executor-1",
    checkpointIntervalMs: 100_000,
    replay: true,
    subscribe,
  });
  const replayed = await game.apply(increment("count").put("marker", MARKER));
  const guarded = await game.apply(increment("count").expectAbsent("item"));
  const later = await game.apply(increment("count"));
  const replay = waitForEvent(game, "replayed");
  cluster.signalNode("executor-1", "SIGKILL");
  isKilled = true;
  const lost = [guarded.committed, later.committed];
  await waitForEvent(game, "ended");
  lost.push(game.apply(increment("count")));
  const errors = Promise.all(lost.map((promise) => promise.catch((error) => error)));
  assert.equal((await replay).count, 3);
  const player = await otherClient.attach("match", { slot: 1 });
  await player.apply(new Transaction().put("item", "player"));
  isReleased = true;
  releaseSends();
  return { client, game, player, replayed, errors };
}

/** The rollback has the successor's state, and only the transaction before the guard commits. */
async function checkPartialRollback({ client, game, replayed, errors }) {
  for (const { code, state } of await errors) {
    assert.deepEqual(
      [code, state.delegation, state.sequence, state.getInteger("count"), state.getText("item")],
      ["rolled_back", game.number, 2, 1n, "player"],
    );
  }
  await assert.rejects(game.apply(increment("count")), { code: "rolled_back" });
  assert.equal(game.acknowledgeRollback().sequence, 2);
  assert.equal((await game.apply(increment("count"))).sequence, 3);
  await game.finish();
  await replayed.committed;
  assert.equal((await client.read(["count"])).getInteger("count"), 2n);
}

describe("a replay that the successor rejects", { concurrency: 2, timeout: 300_000 }, () => {
  test("rolls back from the rejected transaction on", async (context) => {
    await checkPartialRollback(await startRejectedReplay(context, { subscribe: true }));
  });

  test("rolls back once if the connection fails after the rejection", async (context) => {
    let snapshotCount = 0;
    // Without a subscription, only a snapshot has the other writer's value.
    const filter = (message, socket) => {
      if (!message.includes("player") || snapshotCount++ > 0) return true;
      socket.terminate();
      return false;
    };
    await checkPartialRollback(await startRejectedReplay(context, { filter }));
    assert.equal(snapshotCount, 2);
  });

  test("rolls back if the handle closes after the rejection", async (context) => {
    // The rejection names the key of the failed guard, and precedes any snapshot.
    let isClosing = false;
    const filter = (message) => {
      if (message.includes("item") && !isClosing) {
        isClosing = true;
        queueMicrotask(() => {
          game.close();
          player.requestCheckpoint();
        });
      }
      return true;
    };
    const { game, player, replayed, errors } = await startRejectedReplay(context, { filter });
    const [guarded, later, unacknowledged] = await errors;
    for (const { code, state } of [guarded, later]) {
      assert.deepEqual([code, state.sequence, state.getInteger("count")], ["rolled_back", 2, 1n]);
    }
    assert.equal(unacknowledged.code, "rolled_back");
    assert.equal((await replayed.committed).sequence, 2);
  });
});
