// Delayed tokens, over TLS. The tests run in order, and continue one match, whose private record
// has the time of each transaction.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { get } from "node:https";
import { dirname, join } from "node:path";
import { after, test } from "node:test";
import { Transaction } from "../dist/index.js";
import { BINARY, startFixture, waitUntil } from "./fixture.js";

const [KEY, MARKER, DELAYS_MS] = ["hand/ann", "applied at ", [2000, 5000]];

const options = ["--relays=2", "--archives=2", "--executors=3", "--tls"];
const { cluster, client, createClient, stop } = await startFixture(...options);
after(stop);
const createMove = () => new Transaction().put(KEY, MARKER + performance.now());
const game = await client.delegate("match", {
  keys: [KEY],
  privatePrefixes: ["hand/"],
  transaction: createMove(),
  record: true,
  standby: true,
  reassign: true,
  autoResume: true,
});
const [startHeight, committedValues] = [await client.getHeight(), new Map()];
const timer = setInterval(async () => {
  game.acknowledgeRollback();
  const value = MARKER + performance.now();
  await game
    .apply(new Transaction().put(KEY, value))
    .then(({ sequence, committed }) => committed.then(() => committedValues.set(sequence, value)))
    .catch(() => {});
}, 50);
after(() => clearInterval(timer));

const runCommand = (...parameters) =>
  execFileSync(BINARY, [...parameters, "--profile", cluster.profilePath], { encoding: "utf8" });
const tokens = [
  game.issueObserverToken({ delayMs: DELAYS_MS[0] }),
  runCommand("token", String(game.number), "--delay", `${DELAYS_MS[1]}ms`).trim(),
];
const measureAge = (state) => performance.now() - Number(state.getText(KEY).slice(MARKER.length));
const spectators = [];

async function waitForNewUpdates() {
  assert.equal(spectators.length, tokens.length);
  const { sequence } = await game.read();
  await waitUntil("the updates", () =>
    spectators.every(({ handle }) => handle.state.sequence > sequence),
  );
}

test("a join waits beyond its timeout until the match is as old as the delay", async () => {
  const joinMatch = async (token, index) => {
    const guest = await createClient({ key: undefined, timeoutMs: 3000 });
    const handle = await guest.join(token, { subscribe: true });
    const events = [];
    const recordEvent = ({ type, state }) =>
      events.push({ type, state, age: state && measureAge(state) });
    recordEvent({ type: "opened", state: handle.state });
    handle.addListener(recordEvent);
    spectators[index] = { handle, events };
  };
  await Promise.all(tokens.map(joinMatch));
  await assert.rejects(spectators[1].handle.renewToken(tokens[0]), { code: "invalid" });
  assert.ok(measureAge(await spectators[1].handle.read()) >= DELAYS_MS[1]);
});

test("the token opens nothing on an executor, and reads no private record from the ledger", async () => {
  const holder = await createClient({ key: undefined, token: tokens[0], relays: [] });
  await assert.rejects(holder.join(tokens[0]), { code: "unauthorized" });
  assert.equal((await holder.read([KEY])).isPrivate(KEY), true);
  for await (const { keys } of holder.listRecords("hand/")) assert.deepEqual(keys, []);
  const { number } = game;
  const lastHeight = await client.getHeight();
  for (const filter of [{ prefix: "hand/" }, { delegation: number }]) {
    for await (const { height, records } of holder.watch(filter, startHeight)) {
      assert.deepEqual(records.values.filter(Boolean), []);
      if (height >= lastHeight) break;
    }
  }

  const ca = readFileSync(join(dirname(cluster.profilePath), "tls/ca.pem"));
  /** Returns whether the response, or the first 2 s of a stream, has a value of the record. */
  const showsValue = (url, token) =>
    new Promise((resolve, reject) => {
      const headers = { authorization: `Bearer ${token}` };
      get(url, { ca, headers }, (response) => {
        let text = "";
        response.on("data", (part) => (text += part)).on("error", () => {});
        response.on("close", () => resolve(text.includes(btoa(MARKER.slice(0, 9)))));
        setTimeout(() => response.destroy(), 2000).unref();
      }).on("error", reject);
    });
  const paths = [
    `records?key=${KEY}`,
    "records/list?prefix=hand/",
    "records/watch?prefix=hand/",
    `delegations/${number}/checkpoint`,
    `delegations/${number}/watch`,
  ];
  const checkPath = async ({ http }, path) => {
    const results = [tokens[0], game.issueObserverToken({ mayReadPrivate: true })].map((token) =>
      showsValue(`${http}/v1/${path}`, token),
    );
    assert.deepEqual(await Promise.all(results), [false, true], path);
  };
  const nodes = ["ledger", "archive"].map((role) =>
    cluster.nodes.find((node) => node.role === role),
  );
  await Promise.all(nodes.flatMap((node) => paths.map((path) => checkPath(node, path))));
});

test("spectators continue after the loss of an archive, a relay and both executors", async () => {
  for (const name of ["archive-1", "relay-1", "relay-2"]) {
    cluster.signalNode(name, "SIGKILL");
    await waitForNewUpdates();
    await cluster.restartNode(name);
  }
  const { number, executor, standby } = await client.getDelegation("match");
  for (const name of [standby, executor]) cluster.signalNode(name, "SIGKILL");
  await waitUntil(
    "the successor",
    () => game.number !== number && game.connectionState === "connected",
  );
  await waitForNewUpdates();
});

test("each spectator has seen only committed states, none early, and at last the final one", async () => {
  clearInterval(timer);
  const value = MARKER + performance.now();
  committedValues.set((await game.finish(new Transaction().put(KEY, value))).sequence, value);
  for (const [index, delayMs] of DELAYS_MS.entries()) {
    const { handle, events } = spectators[index];
    assert.equal((await handle.closed).code, "stale_delegation");
    assert.equal(handle.state.getText(KEY), value);
    let [previous, hasGap] = [undefined, true];
    for (const { type, state, age } of events) {
      assert.notEqual(type, "rolled_back");
      hasGap ||= type === "updates_dropped";
      if (!state) continue;
      assert.ok(age >= delayMs, `sequence ${state.sequence} is ${age} ms old`);
      assert.ok(hasGap || state.sequence === previous + Number(type === "update"));
      if (state.sequence > 0) assert.equal(state.getText(KEY), committedValues.get(state.sequence));
      [previous, hasGap] = [state.sequence, false];
    }
  }
});
