import assert from "node:assert/strict";
import dns from "node:dns";
import net from "node:net";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { SocketUrls } from "../dist/core/socket-urls.js";
import { Socket } from "../dist/core/sockets.js";
import { createNodeSocket } from "../dist/node-sockets.js";

const ignoreError = () => undefined;
const attemptConnection = (url) =>
  new Promise((resolve) => {
    const finishAttempt = () => resolve([socket.isOpen, socket.close()][0]);
    const listener = { handleOpen: finishAttempt, handleDisconnect: finishAttempt };
    const socket = new Socket(url, undefined, listener);
  });

test("one URL stands for every ledger node, and paths are under it", () => {
  const urls = new SocketUrls(["https://game.localhost/a/?b=c"], ["https://archive.localhost"]);
  const peers = [4, 5, "/relays", "https://eu.localhost/e", "executor.localhost:7300"];
  assert.deepEqual(
    peers.map((peer) => urls.getUrl(peer)),
    [
      "wss://game.localhost/a/v1/socket?b=c",
      "wss://archive.localhost/v1/socket",
      "wss://game.localhost/a/relays/v1/socket?b=c",
      "wss://eu.localhost/e/v1/socket",
      "wss://executor.localhost:7300/",
    ],
  );
  assert.throws(() => urls.getUrl("http://eu.localhost/e"), /has no TLS/);
});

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
  context.mock.method(globalThis, "fetch", async () => {
    assert.ok(isReachable);
    return { status: 0 };
  });
  globalThis.WebSocket = class {
    constructor() {
      socketCount++;
      queueMicrotask(() => (isReachable ? this.onopen() : this.onclose()));
    }
    close = ignoreError;
  };
  const url = "ws://down.localhost:1/";
  for (let count = 0; count < 20; count++) assert.equal(await attemptConnection(url), false);
  assert.equal(socketCount, 2);
  isReachable = true;
  assert.equal(await attemptConnection(url), true);
});

for (const origin of ["its own", "another"])
  test(`a browser waits while a proxy of ${origin} origin answers for a dead server`, async (context) => {
    let [socketCount, isReachable] = [0, false];
    context.mock.method(globalThis, "fetch", async (_, { mode }) => {
      if (origin === "another" && mode === "no-cors") return { status: 0 };
      assert.ok(isReachable || origin === "its own");
      return { status: isReachable ? 400 : 502 };
    });
    globalThis.WebSocket = class {
      constructor() {
        socketCount++;
        queueMicrotask(() => (isReachable ? this.onopen() : this.onclose()));
      }
      close = ignoreError;
    };
    const url = "ws://proxy.localhost:2/";
    for (let count = 0; count < 20; count++) assert.equal(await attemptConnection(url), false);
    assert.equal(socketCount, origin === "another" ? 3 : 2);
    isReachable = true;
    assert.equal(await attemptConnection(url), true);
  });

test("a browser with createSocket probes the URL that its WebSockets fail on", async (context) => {
  let socketCount = 0;
  const { mock } = context.mock.method(globalThis, "fetch", async () => assert.fail());
  globalThis.WebSocket = class {
    constructor(url) {
      socketCount++;
      this.url = url;
      queueMicrotask(() => this.onclose());
    }
    close = ignoreError;
  };
  const attemptConnections = async (url, createSocket) => {
    socketCount = 0;
    for (let count = 0; count < 20; count++)
      await new Promise((resolve) => {
        const handleDisconnect = () => resolve(socket.close());
        const socket = new Socket(url, createSocket, { handleDisconnect });
      });
    return socketCount;
  };
  const useProxy = () => new WebSocket("ws://proxy.localhost:1/");
  assert.equal(await attemptConnections("ws://first.localhost:1/", useProxy), 2);
  assert.equal(mock.calls[0].arguments[0], "http://proxy.localhost:1/");
  const alternateProxies = () => new WebSocket(`ws://proxy-${socketCount % 2}.localhost:1/`);
  assert.equal(await attemptConnections("ws://second.localhost:1/", alternateProxies), 20);
});

/** Only WebSockets pass its gateway. Returns the URLs of those that were attempted. */
function mockGateway(context, isReachable) {
  const urls = [];
  context.mock.method(globalThis, "fetch", async () => ({ status: 404 }));
  globalThis.WebSocket = class {
    constructor(url) {
      urls.push((this.url = url));
      queueMicrotask(() => (isReachable() ? this.onopen() : this.onclose()));
    }
    close = ignoreError;
  };
  return urls;
}

test("Firefox attempts each WebSocket under another spelling while probes fail", async (context) => {
  let isReachable = false;
  const urls = mockGateway(context, () => isReachable);
  const descriptor = Object.getOwnPropertyDescriptor(globalThis, "navigator");
  const value = { userAgent: "Gecko/20100101 Firefox/140.0" };
  Object.defineProperty(globalThis, "navigator", { value, configurable: true });
  context.after(() => {
    delete globalThis.navigator;
    if (descriptor) Object.defineProperty(globalThis, "navigator", descriptor);
  });
  const url = "ws://gateway.localhost:1/executors/a/v1/socket?key=1";
  for (let count = 0; count < 257; count++) assert.equal(await attemptConnection(url), false);
  assert.equal(new Set(urls).size, 256);
  assert.deepEqual(new Set(urls.map(decodeURI)), new Set([url]));
  for (let count = 0; count < 3; count++) await attemptConnection("ws://executor.localhost:1/");
  assert.equal(decodeURI(urls.at(-1)), "ws://executor.localhost:1/v1/socket");
  isReachable = true;
  assert.equal(await attemptConnection(url), true);
});

test("another browser attempts one of its WebSockets every 20 s while probes fail", async (context) => {
  let [timeMs, isReachable] = [performance.now(), false];
  context.mock.method(performance, "now", () => timeMs);
  const attemptedUrls = mockGateway(context, () => isReachable);
  const urls = [2, 3, 4].map((port) => `ws://gateway.localhost:${port}/v1/socket`);
  const attemptAll = async () => {
    const results = [];
    for (const url of urls) results.push(await attemptConnection(url));
    return results;
  };
  for (let count = 0; count < 45; count++, timeMs += 1000) await attemptAll();
  assert.equal(attemptedUrls.length, 2 * urls.length + 2);
  [timeMs, isReachable] = [timeMs + 20_000, true];
  assert.deepEqual(await attemptAll(), [true, true, true]);
});

test("a Node client starts with another address after repeated failures", async (context) => {
  const addresses = ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }));
  context.mock.method(dns.promises, "lookup", async () => addresses);
  const firstAddresses = [];
  context.mock.method(net, "connect", ({ host, lookup }) => {
    const socket = new net.Socket();
    lookup(host, {}, (_, [{ address }]) => {
      firstAddresses.push(address.at(-1));
      socket.destroy(new Error("the handshake failed"));
    });
    return socket;
  });
  for (let count = 0; count < 7; count++)
    await new Promise((resolve) =>
      createNodeSocket("ws://double.localhost:1/").on("error", resolve),
    );
  assert.equal(firstAddresses.join(""), "1112221");
});
