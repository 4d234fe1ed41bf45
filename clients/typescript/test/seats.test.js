import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { startFixture } from "./fixture.js";

const { cluster, createClient, stop } = await startFixture();
after(stop);
const [owner, guest] = [await createClient(), await createClient({ key: undefined })];
const allowPut = (key, options) => ({ keys: [key], operations: ["put"], ...options });
const put = (handle, key, text) => handle.apply(new Transaction().put(key, text));

test("a reset holds on a successor and for private reads, and every owner's handle learns it", async () => {
  const key = "seat/hand";
  const game = await owner.delegate("seat", { keys: [key], privatePrefixes: ["seat/"] });
  const other = await (await createClient()).attach("seat", { slot: null });
  const options = allowPut(key, { mayReadPrivate: true });
  const firstToken = game.issueToken(1, options);
  const first = await guest.join(firstToken);
  const applied = await put(first, key, "ann");

  assert.equal(await game.resetSlot(1), 1);
  await assert.rejects(put(first, key, "late"), { code: "unauthorized" });
  await applied.committed;
  await other.read();
  const second = await guest.join(other.issueToken(1, options));
  assert.equal(await other.resetSlot(1, 0), 1);
  await assert.rejects(other.resetSlot(1, 5), { code: "invalid" });
  await put(second, key, "bob");
  const reader = await createClient({ key: undefined, token: firstToken });
  assert.equal((await reader.read([key])).isPrivate(key), true);

  await game.revoke();
  assert.equal(await game.resetSlot(1), 2);
  await game.resume();
  assert.equal((await second.closed).code, "unauthorized");
  await assert.rejects(guest.join(firstToken), { code: "unauthorized" });
  await put(await guest.join(game.issueToken(1, options)), key, "eve");
});

test("a renewed token outlives the first without a reconnect", async () => {
  const key = "renewed/board";
  const game = await owner.delegate("renewed", { keys: [key] });
  const join = (slot) => guest.join(game.issueToken(slot, allowPut(key, { validityMs: 6000 })));
  const [player, expiring] = [await join(1), await join(2)];
  const events = [];
  player.addListener(({ type }) => events.push(type));
  const token = game.issueToken(1, allowPut(key));
  const forged = token.slice(0, -8) + (token.at(-8) === "0" ? "1" : "0") + token.slice(-7);
  await assert.rejects(player.renewToken(forged), { code: "unauthorized" });
  await player.renewToken(token);
  assert.equal((await expiring.closed).code, "unauthorized");
  await put(player, key, "still here");
  assert.ok(!events.includes("opened") && !events.includes("connection"), `${events}`);
});

test("inputs that wait through a pause of the executor are refused, and have no effect", async () => {
  const key = "stale/count";
  const options = { keys: [key], executor: "executor-1", maxQueueDelayMs: 300, autoResume: true };
  const game = await owner.delegate("stale", options);
  const { pid } = cluster.nodes.find(({ name }) => name === "executor-1");
  const results = [];
  let refusalCount = 0;
  process.kill(pid, "SIGSTOP");
  try {
    // The first inputs enter the socket, before the handle can know of the pause.
    while (refusalCount === 0) {
      const result = game.apply(new Transaction().add(key, 1));
      result.catch(() => refusalCount++);
      results.push(
        result
          .then(({ committed }) => committed)
          .then(
            () => "committed",
            ({ code }) => code,
          ),
      );
      await sleep(50);
    }
  } finally {
    process.kill(pid, "SIGCONT");
  }
  const codes = await Promise.all(results);
  assert.ok(codes.includes("unavailable"), `${codes}`);
  const committedCount = codes.filter((code) => code === "committed").length;
  assert.equal((await owner.read([key])).getInteger(key) ?? 0n, BigInt(committedCount));
});
