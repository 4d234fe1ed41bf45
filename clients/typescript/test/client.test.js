import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { Transaction } from "../dist/index.js";
import { startFixture, waitForEvent } from "./fixture.js";

// With TLS, so that the certificate authority of the profile is covered too.
const { client, createClient, stop } = await startFixture("--tls");
after(stop);

describe("on a healthy cluster", { concurrency: true, timeout: 120_000 }, () => {
  test("plays a match from the entry fee to the payout", async () => {
    const keys = ["play/pool", "play/ann", "play/bob"];
    await client.write(new Transaction().add("play/ann", 100));
    const options = { keys, transaction: new Transaction().transfer("play/ann", "play/pool", 10) };
    (await client.delegate("play", options)).close();
    const game = await client.delegate("play", options);
    assert.equal(game.state.getInteger("play/ann"), 90n);
    await assert.rejects(client.write(new Transaction().add("play/ann", 1)), { code: "delegated" });
    const applied = await game.apply(new Transaction().add("play/bob", 1));
    game.requestCheckpoint();
    await applied.committed;
    assert.deepEqual((await client.read(keys)).getDelegation("play/bob"), {
      number: game.number,
      sequence: applied.sequence,
    });
    assert.ok((await client.listDelegations()).some(({ name }) => name === "play"));
    await game.finish(new Transaction().transfer("play/pool", "play/bob", 10), "bob");
    assert.equal((await client.waitUntilWritable(keys)).getInteger("play/bob"), 11n);
    assert.equal((await game.closed).code, "stale_delegation");
    for await (const { name, outcome } of client.followOutcomes(0, await client.getOwnerId())) {
      if (name !== "play") continue;
      assert.deepEqual(outcome, { type: "finished", value: new TextEncoder().encode("bob") });
      break;
    }
  });

  test("renumbers the pipeline after each rejected transaction", async () => {
    const game = await client.delegate("pipeline", { keys: ["pipeline/n"] });
    const deltas = Array.from({ length: 200 }, (_, index) => (index % 7 === 3 ? -1000 : 1));
    const results = await Promise.allSettled(
      deltas.map((delta) => game.apply(new Transaction().add("pipeline/n", delta))),
    );
    let sequence = 0;
    assert.deepEqual(
      results.map(({ value, reason }) => value?.sequence ?? reason.code),
      deltas.map((delta) => (delta > 0 ? ++sequence : "operation_failed")),
    );
    assert.equal((await game.read()).getInteger("pipeline/n"), BigInt(sequence));
  });

  test("applies concurrent conditional writes once each", async () => {
    const append = (letter) =>
      client.update(["update/text"], (records, transaction) =>
        transaction.put("update/text", (records.getText("update/text") ?? "") + letter),
      );
    await Promise.all([..."abcd"].map(append));
    assert.deepEqual([...(await client.read(["update/text"])).getText("update/text")].sort(), [
      ..."abcd",
    ]);
  });

  test("confines a player to its token, and mirrors every writer", async () => {
    const game = await client.delegate("token", { keys: ["token/own", "token/other"] });
    const keyless = await createClient({ key: undefined });
    const player = await keyless.join(
      game.issueToken(1, { keys: ["token/own"], operations: ["put", "patch"] }),
    );
    const observer = await keyless.join(game.issueObserverToken(), { subscribe: true });
    await player.apply(new Transaction().put("token/own", "hello").patch("token/own", 0, "J"));
    await assert.rejects(player.apply(new Transaction().put("token/other", "x")), {
      code: "unauthorized",
    });
    await assert.rejects(player.apply(new Transaction().delete("token/own")), {
      code: "unauthorized",
    });
    await assert.rejects(player.finish(), { code: "unauthorized" });
    await game.apply(new Transaction().add("token/other", 5).add("token/other", -2));
    const expected = await observer.read();
    assert.deepEqual(
      [expected.getText("token/own"), expected.getInteger("token/other")],
      ["Jello", 3n],
    );
    assert.deepEqual(observer.state, expected);
    await game.closeSlots([1]);
    assert.equal((await player.closed).code, "unauthorized");
  });

  test("fences the previous holder and still reports its commits", async () => {
    const first = await client.delegate("fence", { keys: ["fence/n"] });
    const applied = await first.apply(new Transaction().add("fence/n", 1));
    const second = await (await createClient()).attach("fence");
    await assert.rejects(first.apply(new Transaction().add("fence/n", 1)), { code: "displaced" });
    await applied.committed;
    assert.equal((await second.read()).getInteger("fence/n"), 1n);
  });

  test("resumes after a revoke, and reports a conflict with the ledger's records", async () => {
    const game = await client.delegate("revoke", {
      keys: ["revoke/a", "revoke/b"],
      autoResume: true,
    });
    const { number } = game;
    await game.extend(3600_000);
    const applied = await game.apply(new Transaction().put("revoke/a", "kept"));
    await game.revoke();
    await applied.committed;
    assert.equal((await game.resume()).getText("revoke/a"), "kept");
    assert.notEqual(game.number, number);
    await game.revoke();
    await client.write(new Transaction().put("revoke/b", "sold"));
    const conflict = await game.resume().catch((error) => error);
    assert.deepEqual(
      [conflict.code, conflict.changedKeys, conflict.records.getText("revoke/b")],
      ["resume_conflict", ["revoke/b"], "sold"],
    );
  });

  test("abandons a delegation, and ends one at its end height", async () => {
    const abandoned = await client.delegate("abandon", { keys: ["abandon/a"] });
    await abandoned.abandon();
    assert.equal((await abandoned.closed).delegation.end.continuation.value.type, "abandoned");
    const timed = await client.delegate("timed", { keys: ["timed/a"], durationMs: 4000 });
    assert.equal((await waitForEvent(timed, "ended")).delegation.end.reason, "timed_out");
  });

  test("watches every block and lists every page", async () => {
    const afterHeight = await client.getHeight();
    const keys = Array.from(
      { length: 1500 },
      (_, index) => `list/${String(index).padStart(4, "0")}`,
    );
    for (const part of [keys.slice(0, 750), keys.slice(750)])
      await client.write(
        part.reduce((transaction, key) => transaction.put(key, key), new Transaction()),
      );
    const [watched, listed] = [[], []];
    let expectedHeight = afterHeight;
    for await (const { height, records } of client.watch({ prefix: "list/" }, afterHeight)) {
      assert.equal(height, ++expectedHeight);
      if (watched.push(...records.keys) === keys.length) break;
    }
    for await (const page of client.listRecords("list/"))
      listed.push(...page.keys.map((key) => page.getText(key)));
    assert.deepEqual([watched.sort(), listed], [keys, keys]);
  });

  test("refuses a position beyond the chain's end, and a retired name", async () => {
    await assert.rejects(client.followOutcomes(1e9).next(), { code: "height_not_reached" });
    await assert.rejects(client.watch({ prefix: "" }, 1e6).next(), { code: "height_not_reached" });
    await client.retireNames("retired/");
    await assert.rejects(client.delegate("retired/1", { keys: ["retired"] }), {
      code: "name_used",
    });
  });

  test("names the cause of bad input", async () => {
    const game = await client.delegate("bad", { keys: ["bad/a"] });
    await assert.rejects(game.apply(new Transaction().put("bad/b", "")), /"bad\/b" is not one of/);
    await assert.rejects(game.apply(new Transaction().put("bad/a", new Uint8Array(65537))), {
      code: "too_large",
    });
    assert.throws(() => new Transaction().patch("bad/a", -1, "x"), /-1 is not an integer/);
    assert.throws(() => new Transaction().add("bad/a", 2n ** 63n), /does not fit/);
    await assert.rejects(client.read(["\ud800"]), /not valid Unicode/);
    await assert.rejects(client.join("00"), { code: "malformed" });
    await assert.rejects(client.attach("unknown"), { code: "not_found" });
    await assert.rejects(
      (await createClient({ key: "09".repeat(32) })).write(new Transaction().put("bad/c", "")),
      { code: "unauthorized" },
    );
    await assert.rejects(
      (await createClient({ chainId: "00".repeat(8) })).read(["a"]),
      /is on chain/,
    );
    assert.equal((await game.apply(new Transaction().put("bad/a", ""))).sequence, 1);
  });
});
