import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { CheckpointExpiredError, Transaction } from "../dist/index.js";
import { createFilteredSocketFactory, startFixture, waitForEvent } from "./fixture.js";

const { cluster, client, createClient, stop } = await startFixture();
after(stop);

/** So long that only an explicit request commits. */
const checkpointIntervalMs = 1_000_000;
const increment = (key) => new Transaction().add(key, 1);
const delegate = (owner, name, options) =>
  owner.delegate(name, { keys: [name], executor: "executor-2", checkpointIntervalMs, ...options });
const createFilteredClient = async (filter) =>
  createClient({ createSocket: await createFilteredSocketFactory(cluster, filter) });

describe("a handle", { concurrency: true, timeout: 120_000 }, () => {
  test("shares a slot epoch with the holders that closed before it", async () => {
    const first = await delegate(client, "epochs");
    const applied = await first.apply(increment("epochs"));
    first.close();
    for (let index = 0; index < 3; index++) {
      const shortLived = await createClient();
      await (await shortLived.attach("epochs")).apply(increment("epochs"));
      shortLived.close();
    }
    await (await client.attach("epochs")).finish();
    await applied.committed;
    const [slot] = (await client.getDelegation("epochs")).slots;
    assert.deepEqual([slot.count, slot.epochStarts], [5, [0]]);
  });

  test("reports the rejection of a transaction that was unanswered when it closed", async () => {
    const game = await delegate(client, "close");
    const overdraft = game.apply(new Transaction().add("close", -1));
    game.close();
    await assert.rejects(overdraft, { code: "operation_failed" });
    await game.closed;
  });

  test("joins a successor whose origin the ledger has forgotten", async () => {
    const game = await delegate(client, "origin");
    const [origin, token] = [game.number, game.issueToken(1)];
    await game.revoke();
    await game.resume();
    const guest = await createFilteredClient((message) => {
      const answer = message.value.answer;
      if (answer?.type === "delegations" && answer.value[0]?.assignment.number === origin)
        answer.value = [null];
      return message;
    });
    assert.equal((await guest.join(token)).number, game.number);
  });

  test("requests a checkpoint before its buffer is full", async () => {
    const game = await delegate(client, "buffer", { bufferBytes: 2000 });
    await game.apply(increment("buffer"));
    await (
      await game.apply(increment("buffer"))
    ).committed;
  });

  test("repeats a transaction that an overloaded executor refused", async () => {
    let refusalCount = 0;
    const owner = await createFilteredClient((message) => {
      if (message.type !== "rejected" || refusalCount++ > 0) return message;
      const error = { type: "overloaded", value: { reason: "", retryAfterMs: 100 } };
      return { ...message, value: { ...message.value, error } };
    });
    const game = await delegate(owner, "overload");
    await assert.rejects(game.apply(new Transaction().add("overload", -1)), {
      code: "operation_failed",
    });
  });

  test("classifies its transactions when an idle holder displaced it while it was disconnected", async () => {
    let onRejection;
    const owner = await createFilteredClient((message, socket) =>
      message.type === "rejected" ? onRejection(socket) : message,
    );
    const game = await delegate(owner, "displaced");
    const rejected = new Promise((resolve) => (onRejection = (socket) => void resolve(socket)));
    const overdraft = game.apply(new Transaction().add("displaced", -1));
    const socket = await rejected;
    socket.pause();
    await client.attach("displaced");
    socket.removeAllListeners("message");
    socket.terminate();
    socket.resume();
    await assert.rejects(overdraft, { code: "displaced" });
  });

  test("does not call a granted delegation refused when its executor refuses the open", async () => {
    const owner = await createFilteredClient((message) => {
      if (message.type !== "opened") return message;
      const reason = { type: "error", value: { type: "invalid", value: "injected" } };
      return { type: "closed", value: { channel: message.value.channel, reason } };
    });
    await assert.rejects(delegate(owner, "granted"), { code: "outcome_unknown" });
  });
});

describe("after its executor is killed, a handle", { timeout: 120_000 }, () => {
  test("reports only what the ledger and its replay establish", async () => {
    const executor = "executor-1";
    const late = await createFilteredClient((message) => {
      if (message.type === "answer" && message.value.answer.type === "checkpoint")
        message.value.answer.value = null;
      return message;
    });
    const [expired, observed, patched] = await Promise.all([
      delegate(late, "expired", { executor, autoResume: true }),
      delegate(client, "observed", { executor, replay: true }),
      delegate(client, "patched", { executor, replay: true }),
    ]);
    const [observedWriter, patchWriter] = await Promise.all(
      ["observed", "patched"].map((name) => client.attach(name, { slot: 63 })),
    );
    const patch = await patchWriter.apply(increment("patched"));
    patchWriter.requestCheckpoint();
    await patch.committed;
    const [lost, superseded, replayed] = await Promise.all([
      expired.apply(increment("expired")),
      observed.apply(increment("observed")),
      patched.apply(increment("patched")),
    ]);
    await observedWriter.apply(increment("observed"));
    assert.equal((await observed.read()).getInteger("observed"), 2n);
    const reopened = waitForEvent(observed, "opened");
    cluster.signalNode(executor, "SIGKILL");

    // Without the checkpoint, no state is reported.
    await assert.rejects(lost.committed, CheckpointExpiredError);
    assert.equal((await expired.closed).code, "rolled_back");
    assert.equal(expired.acknowledgeRollback(), undefined);

    // A replay cannot restore another writer's transaction that the application has read.
    await reopened;
    assert.equal(observed.acknowledgeRollback()?.sequence, 0);
    await assert.rejects(superseded.committed, { code: "rolled_back" });

    // Another writer's committed transaction does not prevent a replay.
    await patched.finish();
    await replayed.committed;
    assert.equal((await client.read(["patched"])).getInteger("patched"), 2n);
  });
});
