import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Transaction } from "../dist/index.js";
import { createFilteredSocketFactory, startFixture, waitForEvent } from "./fixture.js";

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
 */
async function startRejectedReplay(context, { subscribe = false, filter = (message) => message }) {
  const { cluster, client: otherClient, createClient, stop } = await startFixture();
  context.after(stop);
  let [isKilled, releaseSends] = [false];
  const createSocket = await createFilteredSocketFactory(cluster, (message, socket) => {
    if (isKilled && message.type === "opened") releaseSends ??= delaySends(socket);
    return filter(message, socket);
  });
  const client = await createClient({ createSocket });
  const game = await client.delegate("match", {
    keys: ["count", "item"],
    executor: "executor-1",
    checkpointIntervalMs: 100_000,
    replay: true,
    subscribe,
  });
  const replayed = await game.apply(increment("count"));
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
    const filter = (message, socket) => {
      if (message.type !== "snapshot" || snapshotCount++ > 0) return message;
      socket.terminate();
    };
    await checkPartialRollback(await startRejectedReplay(context, { filter }));
    assert.equal(snapshotCount, 2);
  });

  test("rolls back if the handle closes after the rejection", async (context) => {
    const filter = (message) => {
      if (message.type === "rejected") {
        queueMicrotask(() => {
          game.close();
          player.requestCheckpoint();
        });
      }
      return message;
    };
    const { game, player, replayed, errors } = await startRejectedReplay(context, { filter });
    const [guarded, later, unacknowledged] = await errors;
    for (const { code, state } of [guarded, later]) {
      assert.deepEqual([code, state.sequence, state.getInteger("count")], ["rolled_back", 2, 1n]);
    }
    assert.equal(unacknowledged.code, "invalid");
    assert.equal((await replayed.committed).sequence, 2);
  });
});
