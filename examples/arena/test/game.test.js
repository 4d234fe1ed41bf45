// The game server without a page. The tests run in order, and continue each other's match.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { Client, LeaseholdError } from "@leasehold/client";
import { DevCluster, loadProfile } from "@leasehold/client/node";
import { Game } from "../dist/game.js";
import { Command, getWalletKey, SWORD_KEY } from "../dist/records.js";

const cluster = await DevCluster.start(
  process.env.LEASEHOLD_BINARY ??
    fileURLToPath(new URL("../../../target/release/leasehold", import.meta.url)),
  ["--executors", "2", "--archives", "1"],
);
const client = new Client(await loadProfile(cluster.profilePath));
after(async () => {
  client.close();
  await cluster.stop();
});
const game = await Game.start(
  client,
  await readFile(new URL("../dist/program.wasm", import.meta.url)),
);
const [ada, bo] = await Promise.all(["a", "b"].map((secret) => game.findPlayer(secret)));

async function readBalance({ name }) {
  return (await client.read([getWalletKey(name)])).getInteger(getWalletKey(name));
}

/** The first call takes effect and reports `outcome_unknown`, and the second is `unavailable`. */
function injectUnknownOutcome(context, target, method) {
  const original = target[method];
  const { mock } = context.mock.method(target, method);
  mock.mockImplementationOnce(async function (...parameters) {
    await original.apply(this, parameters);
    throw new LeaseholdError("outcome_unknown", "the response was lost");
  }, 0);
  mock.mockImplementationOnce(
    () => Promise.reject(new LeaseholdError("unavailable", "no leader")),
    1,
  );
}

test("starts one match and charges one fee after an unknown outcome", async (context) => {
  injectUnknownOutcome(context, client, "delegate");
  await game.joinMatch(ada);
  await game.startMatch(ada);
  assert.equal(game.describeSession(ada).match.slot, 1);
  assert.equal((await client.listDelegations()).length, 1);
  assert.equal(await readBalance(ada), 90n);
});

test("seats a late player and charges one fee after an unknown outcome", async (context) => {
  injectUnknownOutcome(context, ada.seat.match.handle, "addKeys");
  await game.tradeSword(bo, true);
  await game.joinMatch(bo);
  const { name, slot } = game.describeSession(bo).match;
  assert.deepEqual([name, slot], [game.describeSession(ada).match.name, 3]);
  assert.equal(await readBalance(bo), 60n);
});

test("releases the sword of a defeated player while the match continues", async () => {
  await assert.rejects(game.tradeSword(bo, false), /locked in a match/);
  const handle = await client.join(game.describeSession(bo).match.token, { subscribe: true });
  // The seat has a base from the first tick after its join.
  await new Promise((resolve) => handle.addListener(({ type }) => type === "update" && resolve()));
  await handle.call(Uint8Array.of(Command.Surrender));
  await client.waitUntilWritable([SWORD_KEY]);
  await game.tradeSword(bo, false);
  assert.equal(await readBalance(bo), 90n);
  assert.equal((await client.listDelegations()).length, 1);
});

test("serves other players while a sale waits for the sword's release", async () => {
  const [cy, di] = await Promise.all(["c", "d"].map((secret) => game.findPlayer(secret)));
  await game.tradeSword(cy, true);
  const lock = await client.delegate("lock", { keys: [SWORD_KEY] });
  const sale = game.tradeSword(cy, false);
  await game.leaveLobby(di);
  await lock.finish();
  await sale;
  assert.equal(await readBalance(cy), 100n);
});

test("removes only a silent player from the lobby", async (context) => {
  // The running match has room for one more player.
  for (const secret of ["d", "e", "f"]) await game.joinMatch(await game.findPlayer(secret));
  const now = performance.now();
  context.mock.method(performance, "now", () => now + 6000);
  const present = await game.findPlayer("f");
  assert.equal(present.lobby.length, 2);
  await game.removeAbsentPlayers();
  assert.deepEqual(game.describeSession(present).lobby, [present.name]);
});

test("seats a late player whose retry finds that the first attempt has paid", async (context) => {
  await game.leaveLobby(await game.findPlayer("f"));
  const [gil, hal] = await Promise.all(["g", "h"].map((secret) => game.findPlayer(secret)));
  await game.joinMatch(gil);
  await game.startMatch(gil);
  const { handle } = gil.seat.match;
  const addKeys = handle.addKeys.bind(handle);
  const { mock } = context.mock.method(handle, "addKeys", () =>
    Promise.reject(new LeaseholdError("already_added", "a key was released")),
  );
  mock.mockImplementationOnce(async (...parameters) => {
    await addKeys(...parameters);
    throw new LeaseholdError("outcome_unknown", "the response was lost");
  });
  await game.joinMatch(hal);
  assert.equal(hal.seat.match, gil.seat.match);
  assert.equal(await readBalance(hal), 90n);
});
