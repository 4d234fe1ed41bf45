// Spectators on relays, over WebSocket with TLS.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { Transaction } from "../dist/index.js";
import { loadProfile } from "../dist/node.js";
import { BINARY, startFixture, waitForEvent } from "./fixture.js";

const { cluster, client, createClient, stop } = await startFixture("--relays", "2", "--tls");
after(stop);

function readRelays() {
  const options = ["status", "--json", "--profile", cluster.profilePath];
  return JSON.parse(execFileSync(BINARY, options, { encoding: "utf8" })).relays;
}

test("a spectator uses only relays, and takes the other when one fails", async () => {
  const game = await client.delegate("match", { keys: ["score"], privatePrefixes: ["score"] });
  const [{ createSocket }, hosts] = [await loadProfile(cluster.profilePath), new Set()];
  const spectator = await createClient({
    key: undefined,
    createSocket: (url) => hosts.add(new URL(url).host) && createSocket(url),
  });
  const match = await spectator.join(game.issueObserverToken({ mayReadPrivate: true }), {
    subscribe: true,
  });
  const update = waitForEvent(match, "update");
  await game.apply(new Transaction().put("score", "1:0"));
  await update;
  assert.equal((await match.read()).getText("score"), "1:0");

  const opened = waitForEvent(match, "opened");
  cluster.signalNode(readRelays().find((relay) => relay.spectator_count === 1).name, "SIGKILL");
  await opened;
  const message = waitForEvent(match, "message");
  await game.sendMessage("goal");
  assert.equal(new TextDecoder().decode((await message).payload), "goal");
  assert.deepEqual(
    readRelays()
      .map((relay) => relay.reachable)
      .sort(),
    [false, true],
  );

  const ended = waitForEvent(match, "ended");
  await game.finish(new Transaction().put("score", "2:0"));
  await ended;
  assert.deepEqual(hosts, new Set(readRelays().map((relay) => relay.address)));
});

test("a delayed token needs a recorded match", async () => {
  const game = await client.delegate("unrecorded", { keys: ["moves"] });
  const expectRefusal = (options, message) =>
    assert.throws(() => game.issueObserverToken(options), { code: "invalid", message });
  expectRefusal({ delayMs: 1000 }, /record/);
  expectRefusal({ delayMs: 2 ** 32 }, /49 days/);
  expectRefusal({ delay: 1000 }, /"delay" is unknown/);
  for (const delayMs of [-1, NaN, "2m"]) expectRefusal({ delayMs }, /delay/);
  for (const options of [60_000, { validityMs: 60_000, delayMs: 0 }])
    (await client.join(game.issueObserverToken(options))).close();
});
