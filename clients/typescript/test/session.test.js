import assert from "node:assert/strict";
import { test } from "node:test";
import { RefusedError } from "../dist/errors.js";
import { ExecutorLink } from "../dist/executor-link.js";
import { Pipeline } from "../dist/pipeline.js";
import { Session } from "../dist/session.js";
import { Supervisor } from "../dist/supervisor.js";

/** Returns a session with `entryCount` sent transactions, whose executor the test plays. */
function openSession(entryCount, { isReplay = false } = {}) {
  const [pipeline, requests] = [new Pipeline(Infinity), []];
  for (let index = 0; index < entryCount; index++)
    pipeline.addEntry({ operations: new Uint8Array() });
  if (isReplay) {
    pipeline.sendEntries(() => undefined);
    pipeline.markApplied(entryCount, 1, entryCount, true);
  }
  const link = { addChannel: () => 0, send: (request) => requests.push(request) };
  const owner = { pipeline, createOpen: () => ({ writer: { slot: 0 } }), handleOpened() {} };
  const session = new Session({ number: 2 }, link, owner);
  const respond = (type, value) => session.handleResponse({ type, value });
  session.poll();
  const [snapshot, watermark] = [{ sequence: 0 }, { count: 0 }];
  respond("opened", { keys: [], snapshot, watermark, writer: { epoch: 0, count: 0 } });
  return { session, requests, respond };
}

test("answers no read with a state that lacks a transaction of a paused replay", async () => {
  const { session, respond } = openSession(1, { isReplay: true });
  const read = session.readState({ needsReplay: true });
  respond("rejected", { error: { type: "suspended", value: null } });
  respond("snapshot", { snapshot: { sequence: 0 } });
  await assert.rejects(read, { code: "unavailable" });
});

test("resends a linear number of transactions when every one is rejected", () => {
  const { requests, respond } = openSession(1000);
  for (let index = 1; index < requests.length; index++)
    respond("rejected", { error: { type: "invalid", value: "" } });
  assert.ok(requests.length > 1000 && requests.length < 4000, `${requests.length} requests`);
});

test("finds an executor unreachable only after continuous contact with the ledger", (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const link = new ExecutorLink({}, 1);
  const observeRenewal = (time, height) => {
    now = time;
    return link.observeRenewal(height, height);
  };
  // The client itself is cut off between the first two answers.
  const results = [1000, 20_000, 20_400, 21_200].map(observeRenewal);
  assert.deepEqual(results, [false, false, false, true]);
});

test("splits a batch that exceeds the ledger's budget", async () => {
  const submitted = [];
  const submit = async (_, { value }) => {
    if (value.length > 2) throw new RefusedError({ type: "too_large", value: {} });
    submitted.push(...value);
    return { effect: { type: "batch", value: [] } };
  };
  const supervisor = new Supervisor({ submit }, {}, "ws", {});
  const numbers = [1, 2, 3, 4, 5];
  const refusals = await Promise.all(numbers.map(supervisor.revokeDelegation));
  assert.deepEqual([submitted.sort(), refusals], [numbers, numbers.map(() => null)]);
});
