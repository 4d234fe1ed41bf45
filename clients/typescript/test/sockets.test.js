import assert from "node:assert/strict";
import dns from "node:dns";
import net from "node:net";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Socket } from "../dist/core/sockets.js";
import { createNodeSocket } from "../dist/node-sockets.js";

const ignoreError = () => undefined;

test("a Node client has one lookup of a name in flight", async (context) => {
  const lookups = [dns, dns.promises].map(
    (module) => context.mock.method(module, "lookup", () => new Promise(ignoreError)).mock,
  );
  for (let count = 0; count < 5; count++) {
    const socket = createNodeSocket("ws://silent.localhost:1/").on("error", ignoreError);
    await setImmediate();
    socket.terminate();
  }
  assert.equal(lookups[0].callCount() + lookups[1].callCount(), 1);
});

test("a Node client gives each address longer after a failed connection", async (context) => {
  const { mock } = context.mock.method(net, "connect", () => {
    const socket = new net.Socket();
    process.nextTick(() => socket.destroy(new Error("timed out")));
    return socket;
  });
  for (let count = 0; count < 4; count++)
    await new Promise((resolve) =>
      createNodeSocket("ws://distant.localhost:1/").on("error", resolve),
    );
  const timeoutsMs = mock.calls.map((call) => call.arguments[0].autoSelectFamilyAttemptTimeout);
  assert.deepEqual(timeoutsMs, [250, 1000, 2500, 250]);
});

test("a browser attempts no WebSocket to a failing server until it answers a request", async (context) => {
  let [socketCount, isReachable] = [0, false];
  context.mock.method(globalThis, "fetch", async () => assert.ok(isReachable));
  globalThis.WebSocket = class {
    constructor() {
      socketCount++;
      queueMicrotask(() => (isReachable ? this.onopen() : this.onclose()));
    }
    close = ignoreError;
  };
  const attemptConnection = () =>
    new Promise((resolve) => {
      const finishAttempt = () => resolve([socket.isOpen, socket.close()][0]);
      const listener = { handleOpen: finishAttempt, handleDisconnect: finishAttempt };
      const socket = new Socket("ws://down.localhost:1/", undefined, listener);
    });
  for (let count = 0; count < 20; count++) assert.equal(await attemptConnection(), false);
  assert.equal(socketCount, 2);
  isReachable = true;
  assert.equal(await attemptConnection(), true);
});
