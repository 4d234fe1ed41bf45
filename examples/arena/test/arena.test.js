// The tests run in order, and continue each other's game.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client } from "@leasehold/client";
import WebSocket from "ws";
import { launchBrowser } from "../../../tests/http/browser.js";
import { startServer, stopServer } from "./server.js";

after(stopServer);
const url = await startServer();
const browser = await launchBrowser();
after(() => browser.close());
const pageErrors = [];

/** Records the text of every notice in `page.notices`. */
async function openPage(context, address, balance = 100) {
  const page = await context.newPage();
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => pageErrors.push(error));
  page.notices = [];
  await page.exposeFunction("recordNotice", (text) => page.notices.push(text));
  await page.addInitScript(`addEventListener("DOMContentLoaded", () => {
    const notice = document.getElementById("notice");
    new MutationObserver(() => recordNotice(notice.textContent)).observe(notice, { childList: true });
  })`);
  await page.goto(address);
  page.waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  await page.waitForText("#wallet", new RegExp(`^${balance}$`));
  return page;
}

const desktop = await browser.newContext({ viewport: { width: 1200, height: 800 } });
const phone = await browser.newContext({
  viewport: { width: 380, height: 700 },
  isMobile: true,
  hasTouch: true,
});
let ada = await openPage(desktop, url);
/** A second tab of the same browser. */
const bo = await openPage(desktop, url);
const cy = await openPage(phone, url.replace("127.0.0.1", "localhost"));

const settings = {
  ...(await (await fetch(`${url}/settings`)).json()),
  createSocket: (address) => new WebSocket(address),
};
const publicClient = new Client(settings);
after(() => publicClient.close());

const readSession = async (page) => (await page.waitForResponse("**/session")).json();
const hasFailoverNotice = (page) => page.notices.some((text) => text.includes("took over"));

async function listArmyKeys(client, matchName) {
  const keys = [];
  for await (const page of client.listRecords(`arena/${matchName}/army/`)) keys.push(...page.keys);
  return keys;
}

async function pressButton(page, id) {
  await page.locator(`#${id}:enabled`).waitFor();
  for (let count = 0; (await page.locator(`#${id}:focus`).count()) === 0; count++) {
    assert.ok(count < 30, `Tab does not reach #${id}`);
    await page.keyboard.press("Tab");
  }
  await page.keyboard.press("Enter");
}

const waitForStandby = (page) => page.waitForText("#placement", "as standby");
const listPieces = (page, board) =>
  page
    .locator(`#${board} path`)
    .evaluateAll((pieces) => pieces.map((piece) => piece.outerHTML).sort());

async function findFieldPosition(page, x, y) {
  const { width, height } = await page.locator("#live").boundingBox();
  const scale = Math.min(width / 1000, height / 700);
  return { position: { x: width / 2 + (x - 500) * scale, y: height / 2 + (y - 350) * scale } };
}

test("seats each tab as its own player, and a cancel removes only that player", async () => {
  for (const page of [ada, cy, bo]) {
    await page.click("#play");
    await page.waitForText("#status", "Lobby");
  }
  await ada.waitForText("#players", "Ada (you): readyCy: readyBo: ready");
  await cy.tap("#cancel");
  await cy.waitForText("#status", "No match");
  await ada.waitForText("#players", "Ada (you): readyBo: ready");
  await bo.waitForText("#status", "Lobby");
});

test("locks a sword that was bought in the lobby, but no wallet", async () => {
  await ada.click("#buy");
  await bo.waitForText("#players", "Ada (sword): ready");
  await bo.click("#start");
  await ada.waitForText("#players", "Ada (you, sword): base");
  await bo.waitForText("#sword", "Ada, locked in a match");
  await ada.waitForText("#wallet", /^60$/);
  await ada.click("#sell");
  await ada.waitForText("#notice", "The sword is locked in a match.");
});

test("seats a late player in the running match, by keyboard alone", async () => {
  await cy.waitForText("#wallet", /^100$/);
  await pressButton(cy, "play");
  await cy.waitForText("#players", /Ada.*Bo.*Cy \(you\): base/);
  await cy.waitForText("#wallet", /^90$/);
  await pressButton(cy, "train-1");
  await cy.locator("#live .archer.slot-3").first().waitFor();
  // From the first target, (845, 128), to the mine at (830, 350).
  for (let count = 0; count < 4; count++) await cy.keyboard.press("ArrowDown");
  await bo.locator("#committed .mine.slot-3").waitFor();
});

test("hides an army from the other players and from the ledger's public reads", async () => {
  for (const board of ["live", "committed"])
    await cy.locator(`#${board} .archer.slot-3`).first().waitFor();
  assert.equal(await bo.locator(":is(.soldier, .archer, .target):not(.slot-2)").count(), 0);

  const { name, token } = (await readSession(bo)).match;
  const hiddenKey = `arena/${name}/army/3/unit/1`;
  const tokenClient = new Client({ ...settings, token });
  const ownerClient = new Client({ ...settings, token: (await readSession(cy)).match.token });
  try {
    assert.notEqual((await ownerClient.read([hiddenKey])).getValue(hiddenKey), null);
    for (const client of [publicClient, tokenClient])
      assert.equal((await client.read([hiddenKey])).isPrivate(hiddenKey), true);
    assert.deepEqual(await listArmyKeys(publicClient, name), []);
    const listSlots = (keys) => new Set(keys.flatMap((key) => /army\/(\d)/.exec(key)?.[1] ?? []));
    assert.deepEqual(listSlots(await listArmyKeys(tokenClient, name)), new Set("2"));
    // This join displaces the page's handle, which then joins again.
    const { state } = await tokenClient.join(token, { subscribe: true });
    assert.deepEqual(listSlots(state.keys), new Set("2"));
    await bo.waitForText("#notice", "rejoining");
  } finally {
    for (const client of [tokenClient, ownerClient]) client.close();
  }
  await bo.waitForText("#status", "s left");
  await bo.locator("#notice:empty").waitFor();
});

test("returns the same player after a reload, and in a reopened tab", async () => {
  await bo.reload();
  await bo.waitForText("#players", /Bo \(you\): base/);
  await bo.waitForText("#wallet", /^90$/);
  await ada.close();
  await bo.waitForText("#players li", /^Ada.*reconnecting…$/);
  await bo.waitForFunction(async () => (await navigator.locks.query()).held.length === 1);
  ada = await openPage(desktop, url, 60);
  await ada.waitForText("#players", "Ada (you, sword): base");
  await bo.locator("#players", { hasNotText: "reconnecting" }).waitFor();
});

test("shows a chat line to every player as text, and moves no army while typing", async () => {
  const text = '<img src=x onerror="document.title = 1"> <b>gg</b> &amp;';
  const readTarget = () => ada.locator("#live .target").evaluate((target) => target.outerHTML);
  const target = await readTarget();
  await ada.fill("#chat-text", text);
  for (const key of ["ArrowLeft", "Enter"]) await ada.keyboard.press(key);
  for (const page of [ada, bo, cy]) {
    await page.locator("#chat-log li").waitFor();
    assert.equal(await page.textContent("#chat-log"), `Ada: ${text}`);
    assert.equal(await page.locator("#chat-log li *").count(), 0);
  }
  assert.deepEqual([await ada.inputValue("#chat-text"), await readTarget()], ["", target]);
});

test("moves each army by its own player's click or touch, and shows a near enemy", async () => {
  await ada.click("#live", await findFieldPosition(ada, 170, 350));
  await bo.click("#live", await findFieldPosition(bo, 500, 590));
  for (const piece of [".mine.slot-1", ".mine.slot-2"])
    await cy.locator(`#committed ${piece}`).waitFor();
  await cy.tap("#live", await findFieldPosition(cy, 500, 590));
  await bo.locator("#live :is(.soldier, .archer).slot-3").first().waitFor();
  await cy.tap("#live", await findFieldPosition(cy, 920, 80));
  await bo.click("#live", await findFieldPosition(bo, 920, 620));
  assert.equal(await ada.locator(".archer.slot-1").count(), 0);
});

test("fails over without a loss, also after a double click", async () => {
  for (let round = 0; round < 2; round++) {
    await waitForStandby(ada);
    const [, standby] = /with (\S+) as/.exec(await ada.textContent("#placement"));
    await ada.dblclick("#kill");
    await ada.waitForText("#notice", `${standby}, the standby, took over. Nothing was lost.`);
    await ada.locator("#kill:enabled").waitFor();
  }
});

test("lets a player who surrenders among three start another match", async () => {
  await pressButton(bo, "surrender");
  await bo.waitForText("#notice", "You are defeated.");
  await pressButton(bo, "play");
  await bo.waitForText("#status", "Lobby");
  assert.equal(await bo.textContent("#notice"), "");
  bo.notices.length = 0;
  await pressButton(bo, "start");
  await bo.waitForText("#players", /^Bo \(you\): base.*house: base/);
  await waitForStandby(bo);
  assert.equal(hasFailoverNotice(bo), false);
  await ada.waitForText("#players", "Bo: defeated");
});

test("reports a rollback and no failover when both executors die during two matches", async () => {
  await Promise.all([waitForStandby(ada), waitForStandby(bo)]);
  const [killed, [otherExecutor, otherStandby]] = await Promise.all(
    [ada, bo].map(async (page) => (await page.textContent("#placement")).match(/executor-\d/g)),
  );
  for (const page of [ada, bo, cy]) page.notices.length = 0;
  await ada.click("#kill-both");
  await ada.waitForText("#status", "Reconnecting");
  await ada.click("#sell");
  await ada.waitForText("#notice", /The sword is locked|went back/);
  await cy.waitForText("#notice", /last checkpoint, which lost \d+\.\d s of play and no coins/);
  await cy.locator("#kill").scrollIntoViewIfNeeded();
  const { y } = await cy.locator("#notice").boundingBox();
  assert.ok(y >= 0 && y < 100, `the notice is at ${y}`);
  await ada.waitForText("#sword", "Ada, locked in a match");
  await cy.locator("#notice:empty").waitFor();
  for (const page of [ada, bo]) await page.waitForText("#status", "s left");
  assert.deepEqual([ada, cy].map(hasFailoverNotice), [false, false]);
  const losesExecutor = killed.includes(otherExecutor);
  const losesStandby = killed.includes(otherStandby);
  assert.deepEqual(
    [hasFailoverNotice(bo), bo.notices.some((text) => text.includes("went back"))],
    [losesExecutor && !losesStandby, losesExecutor && losesStandby],
  );
  await bo.click("#surrender");
  await bo.waitForText("#notice", "house won the match.");
});

test("names the winner, pays once, and leaves no army on the ledger", async () => {
  const { name } = (await readSession(ada)).match;
  await cy.tap("#surrender");
  await ada.waitForText("#notice", "You won");
  await cy.waitForText("#notice", "Ada won the match.");
  await ada.waitForText("#wallet", /^87$/);
  await ada.waitForText("#status", "Finished");
  await ada.locator("#committed .soldier").first().waitFor({ state: "detached" });
  await ada.locator("#live .sight").waitFor({ state: "detached" });
  assert.deepEqual(await listPieces(ada, "live"), await listPieces(ada, "committed"));
  assert.deepEqual(await listArmyKeys(publicClient, name), []);
  await cy.reload();
  await cy.waitForText("#notice", "Ada won the match.");
  await ada.click("#sell");
  await ada.waitForText("#wallet", /^117$/);
});

test("plays against the house until the wallet is empty, and says so", async () => {
  await cy.tap("#buy");
  await cy.waitForText("#sword", "Cy");
  for (let balance = 50; balance >= 0; balance -= 10) {
    await cy.tap("#play");
    await cy.tap("#start");
    await cy.waitForText("#players", "Cy (you, sword): base");
    await cy.tap("#surrender");
    await cy.waitForText("#notice", "house won the match.");
    await cy.waitForText("#wallet", new RegExp(`^${balance}$`));
  }
  await cy.tap("#play");
  await cy.waitForText("#notice", "That costs 10 coins, and you have 0.");
  await cy.tap("#refill");
  await cy.waitForText("#wallet", /^100$/);
});

test("charges no fee for a double tap on Play", async () => {
  const isStartDisabled = await cy.evaluate(async () => {
    const [play, start] = ["play", "start"].map((id) => globalThis.document.getElementById(id));
    play.click();
    await new Promise((resolve) =>
      new globalThis.MutationObserver(() => start.hidden || resolve()).observe(start, {
        attributes: true,
      }),
    );
    return start.disabled;
  });
  assert.equal(isStartDisabled, true);
});

test("completes a surrender during a reconnect", async () => {
  await cy.tap("#start");
  await waitForStandby(cy);
  await cy.tap("#kill-both");
  await cy.waitForText("#status", "Reconnecting");
  await cy.tap("#surrender");
  await cy.waitForText("#notice", "house won the match.");
  assert.ok(cy.notices.some((text) => text.includes("Your surrender is sent again.")));
});

test("shows a frozen opponent as reconnecting, and pays the other player after its forfeit", async () => {
  for (const page of [ada, bo]) {
    await page.click("#play");
    await page.waitForText("#status", "Lobby");
  }
  await ada.click("#start");
  for (const page of [ada, bo]) await page.waitForText("#status", "s left");
  await ada.locator("#players", { hasNotText: "reconnecting" }).waitFor();
  // A page with an open dialog runs no script, so its connection stays open and silent.
  const dialog = bo.waitForEvent("dialog");
  await bo.evaluate(() => void setTimeout(() => globalThis.alert("away")));
  await ada.waitForText("#players li", /^Bo.*reconnecting…$/);
  await ada.waitForText("#chat-log", "Bo stayed away, and forfeits.");
  await ada.waitForText("#notice", "You won");
  await ada.waitForText("#wallet", /^125$/);
  await (await dialog).dismiss();
  await bo.waitForText("#notice", "Ada won the match.");
});

test("reloads an open tab when the server has restarted with another chain", async () => {
  await stopServer();
  await Promise.all([cy.waitForEvent("load"), startServer(new URL(url).port)]);
  await cy.waitForText("#wallet", /^100$/);
  const headers = { origin: url, "arena-chain": settings.chainId };
  assert.equal((await fetch(`${url}/play`, { method: "POST", headers })).status, 412);
});

test("refuses the actions of another site, and throws no error", async () => {
  const response = await fetch(`${url}/play`, {
    method: "POST",
    headers: { origin: "http://example.test" },
  });
  assert.equal(response.status, 404);
  assert.deepEqual(pageErrors, []);
});
