import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { startFixture, waitForEvent } from "./fixture.js";

const { cluster, client, createClient, stop } = await startFixture();
after(stop);
const keyless = await createClient({ key: undefined });

describe("a token", { concurrency: true, timeout: 120_000 }, () => {
  test("is valid from the time at which it is issued", async () => {
    const game = await (await createClient()).delegate("validity", { keys: ["validity"] });
    for (let tick = 0; tick < 150; tick++)
      await Promise.all([game.apply(new Transaction().add("validity", 1)), sleep(100)]);
    const issueToken = (validityMs) =>
      game.issueToken(1, { keys: ["validity"], operations: ["add"], validityMs });
    const [token, shortToken] = [issueToken(10_000), issueToken(400)];
    await (await keyless.join(token)).apply(new Transaction().add("validity", 1));
    await client.read(["validity"], { minHeight: (await client.getHeight()) + 8 });
    await assert.rejects(keyless.join(shortToken), /valid until|expired/);
  });

  test("allows what its rules list, and nothing else", async () => {
    const [wallet, pool, unit] = ["rules/wallet", "rules/pool", "rules/unit/1"];
    const game = await client.delegate("rules", {
      keys: [wallet, pool, unit],
      transaction: new Transaction().add(wallet, 10).add(pool, 10).put(unit, "........"),
    });
    const rules = [
      { allow: "transfer", keys: [wallet], to: [pool] },
      { allow: "decrease", keys: [wallet] },
      { allow: "patch", prefixes: ["rules/unit/"], start: 2, end: 4 },
    ];
    const player = await keyless.join(game.issueToken(1, { rules }));
    await player.apply(
      new Transaction().transfer(wallet, pool, 3).add(wallet, -1).patch(unit, 2, "ab"),
    );
    for (const transaction of [
      new Transaction().transfer(pool, wallet, 1),
      new Transaction().add(wallet, 1),
      new Transaction().patch(unit, 3, "ab"),
      new Transaction().delete(unit),
    ])
      await assert.rejects(player.apply(transaction), { code: "unauthorized" });
    const state = await game.read();
    assert.deepEqual([state.getInteger(wallet), state.getText(unit)], [6n, "..ab...."]);
  });

  test("reads its own private records on the ledger, and hides no public one", async () => {
    const [own, other, table] = ["cards/hand/ann", "cards/hand/bob", "cards/table"];
    const game = await client.delegate("cards", {
      keys: [own, other, table],
      privatePrefixes: ["cards/hand/"],
      transaction: new Transaction().add(own, 1).add(other, 2),
    });
    assert.throws(() => game.issueToken(1, { readable: [own] }), { message: /cards\/table/ });
    const readAs = async (token) =>
      (await createClient({ key: undefined, token })).read([own, other]);
    const records = await readAs(game.issueToken(1, { readable: [own, table] }));
    assert.deepEqual([records.getInteger(own), records.isPrivate(other)], [1n, true]);
    assert.throws(() => records.getInteger(other), { message: /private/ });
    assert.equal((await readAs(await client.issueReaderToken())).getInteger(other), 2n);
  });

  test("shows its holder only the readable records", async () => {
    const keys = ["hand/ann", "hand/bob"];
    const game = await client.delegate("hand", { keys });
    const token = game.issueToken(1, {
      keys: ["hand/ann"],
      operations: ["put"],
      readable: ["hand/ann"],
      filterOnly: true,
    });
    const player = await keyless.join(token, { subscribe: true });
    const update = waitForEvent(player, "update");
    await game.apply(new Transaction().put("hand/ann", "ace").put("hand/bob", "king"));
    const { changedKeys, state } = await update;
    assert.deepEqual(
      [changedKeys, ...keys.map((key) => state.getText(key))],
      [["hand/ann"], "ace", null],
    );
  });

  test("allows `add` at every offset of its keys", async () => {
    const transaction = new Transaction().put("offsets", new Uint8Array(16));
    const game = await client.delegate("offsets", { keys: ["offsets"], transaction });
    const player = await keyless.join(
      game.issueToken(1, { keys: ["offsets"], operations: ["add"] }),
    );
    await player.apply(new Transaction().add("offsets", 7, 8));
    assert.equal((await game.read()).getInteger("offsets", 8), 7n);
  });

  test("is refused at issue if its scope is missing or misspelt", async () => {
    const game = await client.delegate("scope", { keys: ["scope"] });
    assert.throws(() => game.issueToken(1), /lists nothing/);
    const rules = [{ allow: "patch", keys: ["scope"], ending: 4 }];
    assert.throws(() => game.issueToken(1, { rules }), /"ending" is unknown/);
  });

  test("gives its holder's slot and keys to the subscribers' updates", async () => {
    const keys = ["update/a", "update/b", "update/c"];
    const game = await client.delegate("update", { keys, subscribe: true });
    const player = await keyless.join(game.issueToken(5, { keys, operations: ["put"] }));
    const [before, update] = [game.state, waitForEvent(game, "update")];
    await player.apply(new Transaction().expectAbsent("update/a").put("update/c", "moved"));
    const { changedKeys, writer, state } = await update;
    assert.deepEqual([changedKeys, writer, state.getText("update/c")], [["update/c"], 5, "moved"]);
    assert.equal(before.getText("update/c"), null);
  });
});

test("no error, rollback or conflict shows a token's holder a hidden record", async () => {
  const [own, hidden, unit] = ["fog/own", "fog/hidden", "fog/unit/1"];
  const game = await client.delegate("fog", {
    keys: [own, hidden],
    prefixes: ["fog/unit/"],
    privatePrefixes: ["fog/"],
    executor: "executor-1",
    transaction: new Transaction().put(own, "mine").add(hidden, 987_654_321),
  });
  await (
    await game.apply(new Transaction().put(unit, "scout"))
  ).committed;
  const rules = [{ allow: "decrease", keys: [hidden] }];
  const player = await keyless.join(game.issueToken(1, { rules, readable: [own] }));
  const overdraft = await player
    .apply(new Transaction().add(hidden, -1e12))
    .catch((error) => error);
  assert.equal(overdraft.refusal.value.cause.type, "hidden");

  const rollback = waitForEvent(player, "rolled_back");
  cluster.signalNode("executor-1", "SIGKILL");
  const { state } = await rollback;
  assert.deepEqual(
    [state.keys, state.getText(own), state.getText(hidden)],
    [[own, hidden], "mine", null],
  );

  await client.write(new Transaction().add(hidden, 1).put(own, "changed"));
  const { code, changedKeys, records } = await player.closed;
  assert.deepEqual(
    [code, changedKeys, records.getText(own), records.getText(hidden)],
    ["resume_conflict", [own], "changed", null],
  );
});
