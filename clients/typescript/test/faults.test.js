import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { loadProfile } from "../dist/node.js";
import { findLeader, startFixture, waitForEvent } from "./fixture.js";

/** So long that only an explicit request commits. */
const checkpointIntervalMs = 100_000;
const increment = (key) => new Transaction().add(key, 1);

describe("under faults", { concurrency: 2, timeout: 300_000 }, () => {
  test("rolls back, or replays, what a killed executor had not committed", async (context) => {
    const { cluster, client, createClient, stop } = await startFixture();
    context.after(stop);
    const start = async (name, options) => {
      const game = await client.delegate(name, {
        keys: [name],
        executor: "executor-1",
        checkpointIntervalMs,
        ...options,
      });
      const kept = await game.apply(increment(name));
      game.requestCheckpoint();
      await kept.committed;
      return { game, lost: await game.apply(increment(name)) };
    };
    const [plain, replayed, guarded] = await Promise.all([
      start("plain", { autoResume: true }),
      start("replayed", { replay: true }),
      start("guarded", { replay: true }),
    ]);
    const guard = await guarded.game.apply(
      increment("guarded").expectUnchanged(await guarded.game.read()),
    );
    const player = await (
      await createClient({ key: undefined })
    ).join(plain.game.issueToken(1, { keys: ["plain"], operations: ["add"] }));
    const [replay, reopened] = [
      waitForEvent(replayed.game, "replayed"),
      waitForEvent(player, "opened"),
    ];
    cluster.signalNode("executor-1", "SIGKILL");
    const unacknowledged = replayed.game.apply(increment("replayed"));

    const rollback = await plain.lost.committed.catch((error) => error);
    assert.deepEqual(
      [rollback.code, rollback.state.sequence, rollback.state.getInteger("plain")],
      ["rolled_back", 1, 1n],
    );
    await assert.rejects(plain.game.apply(increment("plain")), { code: "rolled_back" });
    assert.equal(plain.game.acknowledgeRollback().sequence, 1);
    assert.equal((await plain.game.apply(increment("plain"))).sequence, 2);
    await reopened;
    assert.equal(player.acknowledgeRollback().sequence, 1);
    assert.equal((await player.apply(increment("plain"))).sequence, 3);

    assert.equal((await replay).count, 1);
    assert.equal((await unacknowledged).sequence, 3);
    await replayed.game.finish();
    await replayed.lost.committed;
    assert.equal((await client.read(["replayed"])).getInteger("replayed"), 3n);

    // The guard names a version of the reverted delegation, which the replay translates.
    await guarded.game.finish();
    await guard.committed;
    assert.equal((await client.read(["guarded"])).getInteger("guarded"), 3n);
  });

  test("loses nothing and repeats nothing across a drain and a leader's death", async (context) => {
    const { cluster, client, stop } = await startFixture();
    context.after(stop);
    const game = await client.delegate("move", { keys: ["move"], executor: "executor-1" });
    const { number } = game;
    const [ticks, writes] = [[], []];
    for (let index = 0; index < 300; index++) {
      if (index === 50) cluster.signalNode("executor-1", "SIGTERM");
      if (index === 150) cluster.signalNode(await findLeader(cluster), "SIGKILL");
      ticks.push(game.apply(increment("move")).then(({ committed }) => committed));
      if (index % 5 === 0) writes.push(client.write(increment("direct")));
      await sleep(10);
    }
    await Promise.all([...ticks, ...writes]);
    const records = await client.read(["move", "direct"]);
    assert.deepEqual([records.getInteger("move"), records.getInteger("direct")], [300n, 60n]);
    assert.notEqual(game.number, number);
  });

  test("reconnects without repeating a transaction, and revokes when it stays cut off", async (context) => {
    const { cluster, createClient, stop } = await startFixture();
    context.after(stop);
    const { createSocket } = await loadProfile(cluster.profilePath);
    let [executorSocket, blockedUrl] = [];
    const client = await createClient({
      createSocket(url) {
        const socket = createSocket(url);
        if (url === blockedUrl) socket.once("upgrade", () => socket.terminate());
        else if (!url.endsWith("/v1/socket")) executorSocket = socket;
        return socket;
      },
    });
    const game = await client.delegate("cut", { keys: ["cut"], autoResume: true });
    const ticks = [];
    for (let index = 0; index < 100; index++) {
      ticks.push(game.apply(increment("cut")));
      await Promise.resolve();
      if (index % 25 === 24) executorSocket.terminate();
      await sleep(10);
    }
    assert.deepEqual(
      (await Promise.all(ticks)).map(({ sequence }) => sequence),
      ticks.map((_, index) => index + 1),
    );
    const ended = waitForEvent(game, "ended");
    blockedUrl = executorSocket.url;
    executorSocket.terminate();
    assert.equal((await game.apply(increment("cut"))).sequence, 101);
    assert.equal((await ended).delegation.end.reason, "revoked");
  });

  test("keeps the records writable after a revoke that races an automatic resume", async (context) => {
    const { cluster, client, stop } = await startFixture();
    context.after(stop);
    const games = await Promise.all(
      [0, 10, 50, 150, 300, 500].map(async (delayMs, index) => {
        const key = `race/${delayMs}`;
        const recovery = index % 2 ? { replay: true } : { autoResume: true };
        const options = { keys: [key], executor: "executor-1", ...recovery };
        return { key, delayMs, game: await client.delegate(key, options) };
      }),
    );
    const revokeAfterEnd = async ({ key, delayMs, game }) => {
      await waitForEvent(game, "ended");
      await sleep(delayMs);
      await game.revoke();
      const first = await client.read([key]);
      const later = await client.read([key], { minHeight: first.height + 5 });
      assert.deepEqual([first.getDelegation(key), later.getDelegation(key)], [null, null], key);
    };
    cluster.signalNode("executor-1", "SIGKILL");
    await Promise.all(games.map(revokeAfterEnd));
  });

  test("tells a player that it is reconnecting before the delegation reverts", async (context) => {
    const { cluster, client, createClient, stop } = await startFixture();
    context.after(stop);
    const game = await client.delegate("kill", { keys: ["kill"], executor: "executor-1" });
    const player = await (await createClient({ key: undefined })).join(game.issueObserverToken());
    const event = new Promise((resolve) => player.addListener(resolve));
    cluster.signalNode("executor-1", "SIGKILL");
    assert.deepEqual(await event, { type: "connection", connectionState: "reconnecting" });
  });

  test("does not call a granted delegation refused when its executor is slow", async (context) => {
    const { cluster, client, createClient, stop } = await startFixture();
    context.after(stop);
    const options = { keys: ["fee"], executor: "executor-1", transaction: increment("fee") };
    cluster.signalNode("executor-1", "SIGSTOP");
    await assert.rejects((await createClient({ timeoutMs: 2000 })).delegate("slow", options), {
      code: "outcome_unknown",
    });
    cluster.signalNode("executor-1", "SIGCONT");
    assert.equal(
      (await client.delegate("slow", { ...options, autoResume: true })).state.getInteger("fee"),
      1n,
    );
  });
});
