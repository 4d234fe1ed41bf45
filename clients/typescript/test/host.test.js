// The SDK in a host that delays its timers, and after a trap of the core.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { startFixture, waitForEvent, waitUntil } from "./fixture.js";
import { startNetwork } from "./network.js";

let trapsNextTimeout = false;
const { Instance } = WebAssembly;
WebAssembly.Instance = function createInstance(module) {
  const { exports } = new Instance(module);
  const handleTimeout = (client) => {
    if (!trapsNextTimeout) return exports.leasehold_handle_timeout(client);
    trapsNextTimeout = false;
    // This address is outside the memory, also after the offset of a field is added to it.
    return exports.leasehold_handle_timeout(2 ** 31);
  };
  return { exports: { ...exports, leasehold_handle_timeout: handleTimeout } };
};

const fixture = await startFixture();
after(fixture.stop);
const increment = (key) => new Transaction().add(key, 1);

/** Delays the timers of all clients. Those of this file come from another module, and stay exact. */
function throttleTimers(context, intervalMs) {
  const { setTimeout } = globalThis;
  const startTimer = (callback, delayMs = 0) =>
    setTimeout(callback, Math.max(delayMs, intervalMs)).unref();
  context.mock.method(globalThis, "setTimeout", startTimer);
}

async function startMatch(context, name) {
  const [ownerNetwork, playerNetwork] = [
    await startNetwork(context, fixture),
    await startNetwork(context, fixture),
  ];
  const owner = await fixture.createClient({ createSocket: ownerNetwork.createSocket });
  const guest = await fixture.createClient({
    key: undefined,
    createSocket: playerNetwork.createSocket,
  });
  context.after(() => [owner, guest].forEach((client) => client.close()));
  const game = await owner.delegate(name, { keys: [name] });
  const player = await guest.join(game.issueToken(1, { keys: [name], operations: ["add"] }));
  return { game, player, ownerRoute: ownerNetwork.executors, playerRoute: playerNetwork.executors };
}

test("an idle player whose timers never fire keeps its match alive", async (context) => {
  const { player, ownerRoute } = await startMatch(context, "idle");
  throttleTimers(context, 60_000);
  ownerRoute.mode = "reset";
  ownerRoute.resetConnections();
  await sleep(12_000);
  assert.equal((await fixture.client.getDelegation("idle")).end, null);
  await player.apply(increment("idle"));
});

test("a player with one timer a second replaces a dropped connection", async (context) => {
  const { player, playerRoute } = await startMatch(context, "dropped");
  throttleTimers(context, 1000);
  const reopened = waitForEvent(player, "opened");
  playerRoute.dropConnections();
  await waitUntil("the stall", () => player.connectionState === "reconnecting", 10_000);
  await reopened;
});

test("a trap closes the clients, and neither ends the process nor affects new ones", async () => {
  const game = await fixture.client.delegate("trap", { keys: ["trap"], checkpointIntervalMs: 1e6 });
  const { committed } = await game.apply(increment("trap"));
  trapsNextTimeout = true;
  await assert.rejects(committed, { code: "outcome_unknown", message: /internal error/ });
  await assert.rejects(fixture.client.getHeight(), /closed/);
  const attached = await (await fixture.createClient()).attach("trap");
  assert.equal((await attached.apply(increment("trap"))).sequence, 2);
});
