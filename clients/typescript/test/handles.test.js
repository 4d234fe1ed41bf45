import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { CheckpointExpiredError, Transaction } from "../dist/index.js";
import { loadProfile } from "../dist/node.js";
import { startFixture, waitForEvent } from "./fixture.js";

const { cluster, client, createClient, stop } = await startFixture();
after(stop);

/** So long that only an explicit request commits. */
const checkpointIntervalMs = 1_000_000;
const increment = (key) => new Transaction().add(key, 1);
const delegate = (owner, name, options) =>
  owner.delegate(name, { keys: [name], executor: "executor-2", checkpointIntervalMs, ...options });

/** The ledger answers this client's queries for a checkpoint as if it had dropped it. */
async function createClientWithoutCheckpoints() {
  const [CHECKPOINT_QUERY, UNKNOWN_NUMBER] = [5, 127];
  const { createSocket } = await loadProfile(cluster.profilePath);
  const state = { number: undefined };
  state.client = await createClient({
    createSocket(url) {
      const socket = createSocket(url);
      const send = socket.send.bind(socket);
      socket.send = (payload) => {
        const isQuery = url.endsWith("/v1/socket") && payload.at(-2) === CHECKPOINT_QUERY;
        send(
          isQuery && payload.at(-1) === state.number ? payload.with(-1, UNKNOWN_NUMBER) : payload,
        );
      };
      return socket;
    },
  });
  return state;
}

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

  test("reports a delegation's temporary prefixes and remainders", async () => {
    const remainders = [{ prefix: "temporary/pool", target: "treasury" }];
    const game = await client.delegate("temporary", { temporary: ["temporary/"], remainders });
    const { temporary } = await client.getDelegation(game.number);
    assert.deepEqual(temporary, { prefixes: ["temporary/"], remainders });
  });

  test("accepts limits that are infinite or fractional", async () => {
    const owner = await createClient({ timeoutMs: Infinity });
    for (const bufferBytes of [Infinity, 2 ** 40, 10_000.5]) {
      const name = `limit/${bufferBytes}`;
      const game = await delegate(owner, name, { bufferBytes, replayTimeoutMs: Infinity });
      assert.equal((await game.apply(increment(name))).sequence, 1);
    }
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
    const late = await createClientWithoutCheckpoints();
    const [expired, observed, patched] = await Promise.all([
      delegate(late.client, "expired", { executor, autoResume: true }),
      delegate(client, "observed", { executor, replay: true }),
      delegate(client, "patched", { executor, replay: true }),
    ]);
    const [observedWriter, patchWriter] = await Promise.all(
      ["observed", "patched"].map((name) => client.attach(name, { slot: 63 })),
    );
    const patch = await patchWriter.apply(increment("patched"));
    patchWriter.requestCheckpoint();
    await patch.committed;
    late.number = expired.number;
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
