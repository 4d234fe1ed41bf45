// What a slow or broken path between one client and a healthy cluster costs.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { loadProfile } from "../dist/node.js";
import { startFixture, waitUntil } from "./fixture.js";
import { startNetwork } from "./network.js";

const fixture = await startFixture();
const { client, createClient } = fixture;
after(fixture.stop);

const increment = (key) => new Transaction().add(key, 1);

async function startProxiedClient(context, options) {
  const network = await startNetwork(context, fixture);
  const proxied = await createClient({ ...options, createSocket: network.createSocket });
  context.after(() => proxied.close());
  return { ...network, proxied };
}

async function checkNotRevoked({ number }) {
  const { revokeHeight, end } = await client.getDelegation(number);
  assert.deepEqual({ revokeHeight, end }, { revokeHeight: null, end: null });
}

describe("on a bad link", { concurrency: true, timeout: 120_000 }, () => {
  test("opens 448 KiB at 768 kbit/s, as the owner and as a player", async (context) => {
    const keys = Array.from({ length: 7 }, (_, index) => `slow/${index}`);
    const game = await client.delegate("slow", { keys });
    for (const key of keys) await game.apply(new Transaction().put(key, new Uint8Array(65536)));
    const openSlowly = async (open) => {
      const { proxied, executors } = await startProxiedClient(context);
      executors.bytesPerSecond = 96_000;
      assert.equal((await open(proxied)).state.getValue("slow/6").length, 65536);
      assert.equal(executors.attemptCount, 1);
    };
    await Promise.all([
      openSlowly((owner) => owner.attach("slow", { slot: 1 })),
      openSlowly((player) => player.join(game.issueToken(2, { keys, operations: ["patch"] }))),
    ]);
    await checkNotRevoked(game);
  });

  test("reads 448 KiB from the ledger at 768 kbit/s", async (context) => {
    const keys = Array.from({ length: 7 }, (_, index) => `large/${index}`);
    await client.write(
      keys.reduce((partial, key) => partial.put(key, new Uint8Array(65536)), new Transaction()),
    );
    const { proxied, ledger } = await startProxiedClient(context);
    ledger.bytesPerSecond = 96_000;
    assert.equal((await proxied.read(keys)).getValue("large/6").length, 65536);
  });

  test("replaces a connection that was dropped silently", async (context) => {
    const { proxied, executors } = await startProxiedClient(context);
    const game = await proxied.delegate("dropped", { keys: ["dropped"] });
    await game.apply(increment("dropped"));
    executors.dropConnections();
    const { delegation, sequence } = await game.apply(increment("dropped"));
    assert.deepEqual([delegation, sequence], [game.assignment.origin, 2]);
    await checkNotRevoked(game);
  });

  test("does not end a match that another process is playing", async (context) => {
    const game = await client.delegate("shared", { keys: ["shared"] });
    const { proxied, executors } = await startProxiedClient(context, { timeoutMs: 12_000 });
    executors.mode = "ignore";
    let error;
    proxied.attach("shared", { slot: 1 }).catch((failure) => (error = failure));
    while (!error) await Promise.all([game.apply(increment("shared")), sleep(100)]);
    assert.equal(error.code, "outcome_unknown");
    await checkNotRevoked(game);
  });

  test("shares one backoff between its watches", async (context) => {
    const { proxied, ledger } = await startProxiedClient(context);
    const watches = Array.from({ length: 20 }, () => proxied.watch({ prefix: "backoff/" }));
    await Promise.all(watches.map((watch) => watch.next()));
    const findWrite = async (watch) => {
      for await (const { records } of watch) if (records.keys.length > 0) return records.keys;
    };
    const results = Promise.all(watches.map(findWrite));
    const [startCount, startTime] = [ledger.attemptCount, performance.now()];
    ledger.mode = "reset";
    ledger.resetConnections();
    await sleep(5000);
    const rate = (1000 * (ledger.attemptCount - startCount)) / (performance.now() - startTime);
    assert.ok(rate < 20, `${rate} connection attempts per second`);
    ledger.mode = "forward";
    await client.write(increment("backoff/a"));
    assert.deepEqual(await results, Array(20).fill(["backoff/a"]));
  });

  test("keeps no ledger connection for a player", async (context) => {
    const game = await client.delegate("idle", { keys: ["idle"] });
    const { proxied, ledger } = await startProxiedClient(context, { key: undefined });
    const player = await proxied.join(game.issueToken(1, { keys: ["idle"], operations: ["add"] }));
    await waitUntil("the ledger connections to close", () => ledger.connections.size === 0);
    const { attemptCount } = ledger;
    await (
      await player.apply(increment("idle"))
    ).committed;
    assert.equal(ledger.attemptCount, attemptCount);
  });

  test("reports that it is reconnecting, and then that it is connected", async (context) => {
    const { proxied, executors } = await startProxiedClient(context);
    const game = await proxied.delegate("states", { keys: ["states"], autoRevoke: false });
    const states = [game.connectionState];
    game.addListener((event) => event.type === "connection" && states.push(event.connectionState));
    executors.mode = "reset";
    executors.resetConnections();
    await waitUntil("the loss of the connection", () => states.length === 2);
    executors.mode = "forward";
    await game.apply(increment("states"));
    assert.deepEqual(states.slice(0, 3), ["connected", "reconnecting", "connected"]);
  });

  test("names the other chain that answers at its addresses", async (context) => {
    const other = await startFixture();
    context.after(other.stop);
    const { proxied, ledger, executors } = await startProxiedClient(context);
    const game = await proxied.delegate("restored", { keys: ["restored"] });
    const watch = proxied.watch({ prefix: "restored" });
    await watch.next();
    const listPorts = async ({ cluster }) =>
      (await loadProfile(cluster.profilePath)).ledgerUrls.map((url) => Number(new URL(url).port));
    const [ports, otherPorts] = await Promise.all([fixture, other].map(listPorts));
    ledger.redirections = new Map(ports.map((port, index) => [port, otherPorts[index]]));
    executors.mode = "reset";
    for (const route of [ledger, executors]) route.resetConnections();
    const drainWatch = async () => {
      for (;;) await watch.next();
    };
    await Promise.all([
      assert.rejects(drainWatch, { code: "chain_mismatch" }),
      assert.rejects(game.apply(increment("restored")), /is on chain/),
    ]);
    assert.match((await game.closed).message, /is on chain/);
  });
});
