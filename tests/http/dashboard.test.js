// The dashboard as someone on call uses it. The tests run in order, and each leaves the cluster worse.

import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "@leasehold/client";
import { startFixture } from "./fixture.js";

const { cluster, client, page, openPage, runCommand, checkNoErrors } = await startFixture();
const increment = (key) => new Transaction().add(key, 1);

/** Moves the voter's peer traffic to 127.0.0.2, with proxies between. Returns what closes them. */
async function restartBehindProxies(name) {
  const path = cluster.getNode(name).command.at(-1);
  const configuration = await readFile(path, "utf8");
  const PEER_KEYS = /^(peer_listen = .*|peers = \[[^\]]*\])/gm;
  const [ownPort, ...ports] = configuration
    .match(PEER_KEYS)
    .join()
    .match(/(?<=:)\d+/g);
  await writeFile(
    path,
    configuration.replace(PEER_KEYS, (text) => text.replaceAll(".1:", ".2:")),
  );
  const controller = new AbortController();
  const { signal } = controller;
  setMaxListeners(0, signal);
  for (const port of ports) {
    const [host, target] =
      port === ownPort ? ["127.0.0.1", "127.0.0.2"] : ["127.0.0.2", "127.0.0.1"];
    const forward = (socket) =>
      pipeline(socket, connect(port, target), socket, { signal }).catch(() => {});
    createServer(forward).listen({ host, port, signal });
  }
  await cluster.restartNode(name);
  return () => controller.abort();
}

test("names the leader, and shows voters, executors, blocks and the budget by class", async () => {
  await client.write(increment("direct"));
  await page.waitForText("#health", /^The cluster is healthy.$/);
  const { voters } = await (await fetch(`${cluster.nodes[0].http}/v1/voters`)).json();
  const { name } = voters.find(({ status }) => status.role === "leader").status;
  await page.waitForText("#leader", name);
  await page.waitForText("#voters tr", new RegExp(`^${name}leader`));
  await page.waitForText("#voter-count", "5 of 5");
  await page.waitForText("#executors tr", /^executor-1serving0 of 100,000/);
  await page.waitForText("#blocks tr", /\d of 800/);
  const series = await page
    .locator("#budget-legend li", { hasText: "direct" })
    .getAttribute("class");
  await page.locator(`#budget-chart rect.${series}`).waitFor({ state: "attached" });
});

const readWorstLagS = async () =>
  parseFloat((await page.textContent("#lag-legend")).replace("worst", ""));

test("does not count idle time as commit lag", async () => {
  const IDLE_S = 15;
  await page.waitForText("#lag-legend", "no measurement");
  const game = await client.delegate("idle", { keys: ["idle"] });
  await sleep(1000 * IDLE_S);
  await (
    await game.apply(increment("idle"))
  ).committed;
  await page.waitForText("#lag-legend", "worst");
  assert.ok((await readWorstLagS()) < IDLE_S, await page.textContent("#lag-legend"));
  await game.finish();
});

test("shows the commit lag of an outage", async () => {
  const [PAUSE_S, names] = [8, ["ledger-2", "ledger-3", "ledger-4"]];
  const game = await client.delegate("outage", { keys: ["outage"] });
  await page.lookUp("name", "outage");
  for (const name of names) cluster.signalNode(name, "SIGSTOP");
  const { committed } = await game.apply(increment("outage"));
  await sleep(1000 * PAUSE_S);
  // An age includes the outage, during it and after it, although that has no blocks.
  const readAgeS = async (label) =>
    Number(/(\d+) s ago/.exec(await page.textContent(`#lookup-result [data-key="${label}"]`))[1]);
  while ((await readAgeS("Checkpoint")) < PAUSE_S) await sleep(100);
  for (const name of names) cluster.signalNode(name, "SIGCONT");
  await committed;
  await page.waitForText('#lookup-result [data-key="Checkpoint"]', "sequence 1");
  await page.waitForText("#commit-lag", /^([89]|\d\d+)\.\d s$/);
  await sleep(1000);
  assert.ok((await readAgeS("Started")) >= PAUSE_S);
  assert.ok((await readWorstLagS()) >= PAUSE_S);
  await game.finish();
});

test("warns of a quota that is nearly full, and of one that is full", async () => {
  await client.write(new Transaction().put("large", new Uint8Array(60_000)));
  const { principals } = await (await fetch(`${cluster.nodes[0].http}/v1/quotas`)).json();
  const [name, quota] = Object.entries(principals).find(([, it]) => it.used_bytes > 60_000);
  await runCommand("admin.toml", "quota", name, String(quota.used_bytes + 1000));
  await page.waitForText("#health.warning", `Over 80% of the quota: ${name}.`);
  await runCommand("admin.toml", "quota", name, String(quota.used_bytes + 10));
  await page.waitForText(
    "#health.critical",
    `almost full: ${name}. Growth beyond 10 B is refused.`,
  );
  await runCommand("admin.toml", "quota", name, String(quota.used_bytes - 1000));
  await page.waitForText("#health.critical", `The quota is full, so growth is refused: ${name}.`);
  await page.locator("#quotas .badge.critical").waitFor();
  await page.waitForText("#quotas tr", new RegExp(`^${name}.*records$`));
  await runCommand("admin.toml", "quota", name, "default");
});

test("warns of a saturated ledger", async () => {
  // Each transaction costs 16 writes, and these fill more than a block at all times.
  const keys = Array.from({ length: 1024 }, (_, index) => `g/${index}`);
  const guards = keys.reduce((partial, key) => partial.expectAbsent(key), new Transaction());
  let isRunning = true;
  const writers = Array.from({ length: 200 }, async () => {
    while (isRunning) await client.write(guards);
  });
  await page
    .waitForText("#health", "The write budget is saturated")
    .finally(() => (isRunning = false));
  assert.ok(parseFloat(await page.textContent("#budget-use")) > 90);
  await Promise.all(writers);
});

test("lists reverts and failovers, and updates an open look-up", async () => {
  const options = { keys: ["protected"], executor: "executor-1", standby: true };
  const { number } = await client.delegate("protected", options);
  await page.waitForText("#protected-count", /^1$/);
  const game = await client.delegate("reverted", { keys: ["reverted"], executor: "executor-1" });
  await page.lookUp("name", "reverted");
  await page.waitForText('#lookup-result [data-key="State"]', "active");
  cluster.signalNode("executor-1", "SIGKILL");
  await page.waitForText('#lookup-result [data-key="State"]', "reverted, lease expired, resumable");
  await page.waitForText("#incidents tr", `reverted on executor-1: lease expired${game.number}`);
  await page.waitForText("#health", "1 delegation reverted in the last 5 minutes.");
  await page.waitForText("#incidents tr", `failed over to executor-2${number}`);
  await page.waitForText("#health", "No standby is attached to 1 delegation that asked for one.");
  await page.waitForText("#incidents tr", new RegExp(`no standby for \\d+ s${number} $`));
  await page.locator("#incidents tr", { hasText: "reverted" }).locator("a").click();
  await page.waitForText('#lookup-result [data-key="Ended"]', /\d+ s ago/);
});

test("warns when it has lost every executor", async () => {
  cluster.signalNode("executor-2", "SIGKILL");
  await page.waitForText("#health.critical", "No executor is serving");
  await page.waitForText("#incidents tr", /had no standby for \d+ s/);
});

test("says that a partitioned follower's figures are old, wherever the page is scrolled", async () => {
  cluster.signalNode("ledger-5", "SIGKILL");
  await page.waitForText("#health", "4 of 5 voters are current: ledger-5 is unreachable.");
  const partition = await restartBehindProxies("ledger-5");
  const { http } = cluster.getNode("ledger-5");
  const isolated = await openPage(http, { viewport: { width: 800, height: 400 } });
  await isolated.waitForText("#voter-count", "5 of 5").finally(partition);
  await page.waitForText("#health", /ledger-5 is \d+ blocks behind/);
  await isolated.waitForText("#health.critical", /These figures are \d+ s old: this node/);
  await isolated.waitForText("#leader", /^ledger-[1-4]$/);
  await isolated.locator("#blocks-state").evaluate((element) => element.scrollIntoView());
  assert.equal((await isolated.locator("#health").boundingBox()).y, 0);
});

test("warns of two missing voters, of no leader, and of its own node's death", async () => {
  cluster.signalNode("ledger-4", "SIGKILL");
  await page.waitForText("#health.critical", /3 of 5 voters .* One more failure stops the ledger/);
  cluster.signalNode("ledger-3", "SIGKILL");
  await page.waitForText("#health", /are \d+ s old: this node knows no leader/);
  await page.waitForText("#leader", "none");
  cluster.signalNode("ledger-1", "SIGKILL");
  await page.waitForText("#health", /are \d+ s old: this node does not answer/);
  const readOpacity = (selector) =>
    page.evaluate(`getComputedStyle(document.querySelector("${selector}")).opacity`);
  for (const selector of [".figures > div", "#voters", "#executors", "#incidents"])
    assert.equal(await readOpacity(selector), "0.5", selector);
  const readAge = async () => Number(/(\d+) s old/.exec(await page.textContent("#health"))[1]);
  const age = await readAge();
  while ((await readAge()) === age) await sleep(100);
});

test("loads nothing from another origin, and throws no error", checkNoErrors);
