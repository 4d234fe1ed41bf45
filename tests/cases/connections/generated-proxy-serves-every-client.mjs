// Clients can reach only port 443 of nginx, which has the configuration of `leasehold init`, TLS and a subpath.
// The Rust SDK, the command line, Node and Chromium have one URL. They must read, write, play, observe, and read history and recordings,
// while a leader, an archive, a relay and an executor fail, and while an executor drains. It takes 1.5 minutes.
/* global EventSource, client -- Defined in the page. */
import assert from "node:assert/strict";
import { joinMatch, openPage } from "../support/browser.mjs";
import {
  BINARY,
  Transaction,
  connect,
  loadProfile,
  log,
  runCase,
  waitUntil,
} from "../support/case.mjs";
import { readJson, runCommand } from "../support/deployment.mjs";
import {
  PROXY_URL,
  allowOnlyProxy,
  countBypassPackets,
  createProxiedDeployment,
  disconnectHost,
  getProfilePath,
  runSystemctl,
  signalNode,
} from "../support/nginx-deployment.mjs";

process.env.LEASEHOLD_BINARY = BINARY;
const { startAdapter } = await import("../../conformance/adapters.js");

const TIMEOUT_MS = 20_000;
const KEYS = ["match/node", "match/rust", "match/page"];
const getHostName = (executor) => executor.replace(/-\d+$/, "");

/** Runs in the page. */
async function readRecordedCount(token) {
  let count;
  for await (const { state } of client.readRecording("", { token }))
    count = state.getInteger("match/page");
  return Number(count);
}

/** Returns a function that makes every client do everything once, and checks what all of them then see. */
async function startClients() {
  const owner = await connect(getProfilePath("game"));
  const game = await owner.delegate("match", { keys: KEYS, standby: true, record: true });
  const issueToken = (slot) =>
    game.issueToken(slot, { rules: [{ allow: "increase", keys: KEYS }] });
  const runRust = await startAdapter({ after() {} }, "rust", getProfilePath("game"));
  await runRust(`join player ${issueToken(1)}`);
  await runRust(`join spectator ${game.issueObserverToken()}`);
  const spectator = await owner.join(game.issueObserverToken(), { subscribe: true });
  const { chainId } = await loadProfile(getProfilePath("reader"));
  const evaluate = await openPage(process.cwd(), "chromium", { chainId, ledgerUrls: [PROXY_URL] });
  await evaluate(joinMatch, issueToken(2));
  await evaluate(async (token) => {
    globalThis.spectator = await client.join(token, { subscribe: true });
  }, game.issueObserverToken());
  // The proxy deals consecutive requests to the voters in turn, so every fault hits a stream.
  await evaluate(async (url) => {
    globalThis.streams = [];
    for (let index = 0; index < 5; index++) {
      const source = new EventSource(`${url}/v1/records/watch?prefix=wallet/`);
      globalThis.streams[index] = "";
      source.addEventListener("block", ({ data }) => (globalThis.streams[index] += data));
      await new Promise((resolve) => source.addEventListener("open", resolve));
    }
  }, PROXY_URL);
  const feed = owner.followChanges("wallet/", await owner.getHeight());
  const delayed = await owner.join(game.issueObserverToken({ delayMs: 500 }), { subscribe: true });
  let count = 0;

  async function runRound(name) {
    const durationsMs = {};
    const measure = async (label, operation) => {
      const startTime = performance.now();
      await operation;
      durationsMs[label] = Math.round(performance.now() - startTime);
    };
    const key = `wallet/round-${++count}`;
    await Promise.all([
      measure("node apply", game.apply(new Transaction().add("match/node", 1))),
      measure("rust apply", runRust("apply player add:match/rust:1")),
      measure(
        "page apply",
        evaluate(
          async () =>
            void (await globalThis.match.apply(new globalThis.Transaction().add("match/page", 1))),
        ),
      ),
      measure("node write", owner.write(new Transaction().add("wallet/total", 1).put(key, "1"))),
      measure(
        "command",
        runCommand(`leasehold put ${key}-command 1 --profile ${getProfilePath("game")}`),
      ),
    ]);
    await measure("rust write", runRust("write add:wallet/total:1"));
    assert.equal(
      (await owner.read(["wallet/total"])).getInteger("wallet/total"),
      BigInt(2 * count),
    );
    const hex = Buffer.from(BigUint64Array.of(BigInt(count)).buffer).toString("hex");
    const checks = {
      "the Node spectator": () =>
        KEYS.every((key) => spectator.state.getInteger(key) === BigInt(count)),
      "the delayed spectator": () => delayed.state.getInteger("match/node") === BigInt(count),
      "the Rust recording": async () =>
        (await runRust("recording match")).includes(`match/rust=${hex}`),
      "the page's recording": async () =>
        (await evaluate(readRecordedCount, game.issueObserverToken())) === count,
      "the Rust spectator": async () =>
        (await runRust("state spectator")).endsWith(`${hex} ${hex} ${hex}`),
      "the page's spectator": async () =>
        (await evaluate(() => Number(globalThis.spectator.state.getInteger("match/page")))) ===
        count,
      "the page's event streams": () =>
        evaluate((key) => globalThis.streams.every((text) => text.includes(key)), key),
      "the feed": async () =>
        (await feed.next()).value.changes.some((change) => change.key === key),
      "the Rust history": async () => (await runRust(`history ${key} -`)).startsWith(key),
      "the page's history": () =>
        evaluate(async (key) => !(await client.readHistory(key).next()).done, key),
    };
    for (const [label, check] of Object.entries(checks))
      await measure(label, waitUntil(label, TIMEOUT_MS, check));
    log(name, JSON.stringify(durationsMs));
  }
  return { owner, game, runRound };
}

async function checkCommands() {
  const status = await readJson("leasehold status");
  assert.deepEqual(
    [status.nodes, status.relays].map((nodes) => nodes.filter((node) => node.reachable).length),
    [7, 2],
  );
  assert.equal(status.relays[0].spectator_count + status.relays[1].spectator_count, 4);
  const target = status.leader === "ledger-1" ? "ledger-2" : "ledger-1";
  assert.match(
    await runCommand(`leasehold transfer-leadership --to ${target}`),
    RegExp(`^${target} leads`),
  );
  await runCommand(
    `leasehold backup now.backup && leasehold backup past.backup --height ${status.height}`,
  );
  await runCommand("leasehold upgrade status");
  for (const path of ["/v1/records/history?key=wallet/total", "/v1/changes/records"])
    await runCommand(`curl -sSf --cacert issuer.pem '${PROXY_URL}${path}'`);
}

async function checkDashboard() {
  const options = "--headless --no-sandbox --ignore-certificate-errors --user-data-dir=dashboard";
  const command = `${process.env.CHROMIUM ?? "chromium"} ${options} --virtual-time-budget=3000 --dump-dom`;
  assert.match(await runCommand(`${command} ${PROXY_URL}`), /id="leader"[^>]*>ledger-\d/);
}

/** An `EventSource` would stop for good at the proxy's 502. */
async function checkStreamWithoutArchives() {
  await signalNode("archive-2", "KILL");
  const curl = `curl -si --cacert issuer.pem ${PROXY_URL}/v1/changes/watch`;
  assert.match(await runCommand(curl), /^HTTP\/1.1 502/);
  const response = await runCommand(`${curl} -H 'Accept: text/event-stream'`);
  for (const text of ["200 OK", "Type: text/event-stream", "Allow-Origin: *", "retry: 1000"])
    assert.ok(response.includes(text), response);
}

async function runFaults() {
  const { owner, game, runRound } = await startClients();
  const getPrimary = async () => getHostName((await owner.getDelegation(game.number)).executor);
  const waitForStandby = () => waitUntil("a standby", 60_000, () => game.standby);
  await waitForStandby();
  await runRound("healthy");
  await checkCommands();
  await checkDashboard();

  const { leader, relays } = await readJson("leasehold status");
  const relay = relays.find((relay) => relay.spectator_count > 1).name;
  await Promise.all([leader, relay, "archive-1"].map((node) => signalNode(node, "KILL")));
  await runRound("after the kill of the leader, a relay and an archive");

  const firstPrimary = await getPrimary();
  await runSystemctl(firstPrimary, "restart");
  await runRound("after a drain");
  assert.notEqual(await getPrimary(), firstPrimary);

  await waitForStandby();
  await disconnectHost(await getPrimary());
  await runRound("after the loss of the primary's host");

  await disconnectHost((await readJson("leasehold status")).leader);
  await runRound("after the loss of the next leader's host");
  await game.finish();
  await checkStreamWithoutArchives();
  assert.equal(countBypassPackets(), 0);
}

await runCase({ timeoutMs: 300_000 }, async () => {
  await createProxiedDeployment();
  allowOnlyProxy();
  process.env.LEASEHOLD_PROFILE = getProfilePath("admin");
  return runFaults().then(
    () => ({ hasPassed: true, message: "every client worked through the proxy alone" }),
    (error) => ({ hasPassed: false, message: error.stack }),
  );
});
