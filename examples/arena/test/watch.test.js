// The spectators' page. The tests run in order, and follow one match.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client } from "@leasehold/client";
import WebSocket from "ws";
import { launchBrowser } from "../../../tests/http/browser.js";
import { decodeWorld, SPECTATOR_DELAY_MS, TICK_MS } from "../dist/records.js";
import { startServer, stopServer } from "./server.js";

const UNITS = "#field :is(.soldier, .archer)";

after(stopServer);
const url = await startServer();
const browser = await launchBrowser();
after(() => browser.close());
const pageErrors = [];

async function openPage(path, viewport = { width: 1200, height: 800 }) {
  const page = await (await browser.newContext({ viewport })).newPage();
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => pageErrors.push(error));
  page.waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  await page.goto(url + path);
  return page;
}

const player = await openPage("/");
await player.waitForText("#name", "Ada");
const [opponent, spectator] = [await openPage("/"), await openPage("/watch")];
const fetchJson = async (path) => (await fetch(url + path)).json();
const listPieces = (page) =>
  page.locator("#field path").evaluateAll((paths) => paths.map((path) => path.outerHTML).sort());
/** Precedes the match's first tick. */
let startTime;

test("opens the first match by itself, and waits for the delay", async () => {
  await spectator.waitForText("#banner", "No match has started");
  await player.click("#play");
  await player.waitForText("#status", "Lobby");
  await opponent.click("#play");
  await player.waitForText("#players", "Bo: ready");
  await player.locator("#start:enabled").waitFor();
  startTime = performance.now();
  await player.click("#start");
  await spectator.waitForText("#matches", "Ada vs Bo");
  await spectator.waitForText("#banner", "starts 15 s after the match");
});

test("shows the bases and the mines live, and no army", async () => {
  const page = await openPage("/watch");
  await page.locator("#mode-live[href]").click();
  await page.waitForText("#seats", "Bo");
  await opponent.waitForText("#status", "s left");
  await opponent.click("#live");
  await page.locator("#field .mine.slot-2").first().waitFor();
  await page.waitForText("#seats", /Ada.*base 100%.*Bo/);
  await page.waitForText("#banner", "The armies are hidden");
  assert.equal(await page.locator(UNITS).count(), 0);
  await page.close();
});

test("shows both armies after the delay, also across a rollback", async () => {
  await player.waitForText("#placement", "as standby");
  await player.click("#kill-both");
  for (const slot of [1, 2]) await spectator.locator(`${UNITS}.slot-${slot}`).first().waitFor();
  assert.ok(performance.now() - startTime >= SPECTATOR_DELAY_MS);
  await spectator.waitForText("#status", /0:1\d, 15 s behind/);
});

test("gives the page a token that reads no current army on any node", async () => {
  const [{ name, token }] = (await fetchJson("/broadcasts")).broadcasts;
  const createSocket = (address) => new WebSocket(address);
  const settings = { ...(await fetchJson("/settings")), createSocket, token };
  const [client, directClient] = [new Client(settings), new Client({ ...settings, relays: [] })];
  try {
    const key = `arena/${name}/army/2/orders`;
    assert.equal((await client.read([key])).isPrivate(key), true);
    await assert.rejects(directClient.join(token), { code: "unauthorized" });
    const states = [await (await client.join(token)).read()];
    for await (const { state } of client.readRecording(name)) states[1] = state;
    const maxTick = (performance.now() - startTime - SPECTATOR_DELAY_MS) / TICK_MS + 1;
    for (const { tick } of states.map(decodeWorld)) assert.ok(tick > 0 && tick <= maxTick, tick);
  } finally {
    for (const other of [client, directClient]) other.close();
  }
});

test("replays the match from the player's link, with a time slider", async () => {
  await player.click("#surrender");
  const [page] = await Promise.all([
    player.context().waitForEvent("page"),
    player.click("#replay"),
  ]);
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.locator("#time", { hasText: /^0:0[1-9] \/ / }).waitFor();
  const showTick = async (tick) => {
    await page.fill("#slider", String(tick));
    return listPieces(page);
  };
  const [early, late] = [await showTick(10), await showTick(90)];
  assert.notDeepEqual(early, late);
  assert.deepEqual(await showTick(10), early);
  assert.ok((await page.locator(`${UNITS}.slot-2`).count()) > 0);
  await page.press("#slider", "ArrowRight");
  assert.deepEqual(
    [await page.inputValue("#slider"), await page.textContent("#pause")],
    ["11", "Play"],
  );
  for (const id of ["speed", "speed", "pause"]) await page.click(`#${id}`);
  await page.locator("#banner", { hasText: "Bo won the match." }).waitFor({ timeout: 60_000 });
  await page.locator("#pause", { hasText: "Play" }).click();
  await page.locator("#time", { hasText: /^0:0/ }).waitFor();
});

test("ends the delayed view with the result, and fits a phone", async () => {
  await spectator.waitForText("#banner", "Bo won the match.");
  await spectator.waitForText("#matches", "Replay");
  const phone = await openPage("/watch", { width: 380, height: 700 });
  await phone.locator(UNITS).first().waitFor();
  assert.equal(await phone.evaluate(() => globalThis.document.documentElement.scrollWidth), 380);
  assert.deepEqual(pageErrors, []);
});
