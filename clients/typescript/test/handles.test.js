import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { Transaction } from "../dist/index.js";
import { startFixture, waitForEvent } from "./fixture.js";

const { cluster, client, createClient, stop } = await startFixture();
after(stop);

/** So long that only an explicit request commits. */
const checkpointIntervalMs = 1_000_000;
const increment = (key) => new Transaction().add(key, 1);
const delegate = (owner, name, options) =>
  owner.delegate(name, { keys: [name], executor: "executor-2", checkpointIntervalMs, ...options });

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

  test("requests a checkpoint before its buffer is full", async () => {
    const game = await delegate(client, "buffer", { bufferBytes: 2000 });
    await game.apply(increment("buffer"));
    await (
      await game.apply(increment("buffer"))
    ).committed;
  });
});

describe("after its executor is killed, a handle", { timeout: 120_000 }, () => {
  test("reports only what the ledger and its replay establish", async () => {
    const executor = "executor-1";
    const [observed, patched] = await Promise.all([
      delegate(client, "observed", { executor, replay: true }),
      delegate(client, "patched", { executor, replay: true }),
    ]);
    const [observedWriter, patchWriter] = await Promise.all(
      ["observed", "patched"].map((name) => client.attach(name, { slot: 63 })),
    );
    const patch = await patchWriter.apply(increment("patched"));
    patchWriter.requestCheckpoint();
    await patch.committed;
    const [superseded, replayed] = await Promise.all([
      observed.apply(increment("observed")),
      patched.apply(increment("patched")),
    ]);
    await observedWriter.apply(increment("observed"));
    assert.equal((await observed.read()).getInteger("observed"), 2n);
    const reopened = waitForEvent(observed, "opened");
    cluster.signalNode(executor, "SIGKILL");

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
