// The tests run in order, and continue each other's game.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { launchBrowser } from "../../../tests/http/browser.js";

const server = spawn(
  process.execPath,
  [fileURLToPath(new URL("../dist/main.js", import.meta.url))],
  {
    stdio: ["ignore", "pipe", "inherit"],
  },
);
after(() => server.kill() && once(server, "exit"));
const [line] = await once(createInterface(server.stdout), "line");
const url = line.replace("Play at ", "");
const browser = await launchBrowser();
after(() => browser.close());
const pageErrors = [];

async function openPage(context, address) {
  const page = await context.newPage();
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.goto(address);
  page.waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  await page.waitForText("#wallet", "100");
  return page;
}

const desktop = await browser.newContext({ viewport: { width: 1200, height: 800 } });
const phone = await browser.newContext({
  viewport: { width: 380, height: 700 },
  isMobile: true,
  hasTouch: true,
});
const ada = await openPage(desktop, url);
/** A second tab of the same browser. */
const bo = await openPage(desktop, url);
const cy = await openPage(phone, url.replace("127.0.0.1", "localhost"));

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

test("seats each tab as its own player, and locks the sword but no wallet", async () => {
  await ada.click("#buy");
  await ada.waitForText("#sword", "Ada");
  for (const page of [ada, bo, cy]) {
    await page.click("#play");
    await page.waitForText("#status", "Lobby");
  }
  await ada.waitForText("#players", "Ada (you, sword): readyBo: readyCy: ready");
  await Promise.all([ada.waitForText("#wallet", /^60$/), cy.waitForText("#wallet", /^90$/)]);
  await bo.waitForText("#sword", "Ada, locked in a match");
  await bo.click("#start");
  await cy.waitForText("#status", "s left");
});

test("moves each army by its own player's click or touch", async () => {
  await ada.click("#live", await findFieldPosition(ada, 170, 350));
  await cy.tap("#live", await findFieldPosition(cy, 830, 350));
  await cy.tap("#train-1");
  for (const piece of [".mine.slot-1", ".mine.slot-3", ".archer.slot-3"])
    await bo.locator(`#committed ${piece}`).first().waitFor();
  assert.equal(await bo.locator(".mine.slot-2, .archer.slot-1").count(), 0);
});

test("returns a player to the match after a reload", async () => {
  await bo.reload();
  await bo.waitForText("#players", /Bo \(you\): base/);
  await bo.click("#live", await findFieldPosition(bo, 500, 590));
  await ada.locator("#live .mine.slot-2").waitFor();
  await bo.waitForText("#wallet", /^90$/);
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

test("says what a rollback lost, and keeps the sword in the match meanwhile", async () => {
  await Promise.all([waitForStandby(ada), waitForStandby(cy)]);
  await ada.click("#kill-both");
  await ada.waitForText("#status", "Reconnecting");
  await ada.click("#sell");
  await ada.waitForText("#notice", /The sword stays in your match|went back/);
  await cy.waitForText("#notice", /last checkpoint, which lost \d+\.\d s of play and no coins/);
  await cy.locator("#kill").scrollIntoViewIfNeeded();
  const { y } = await cy.locator("#notice").boundingBox();
  assert.ok(y >= 0 && y < 100, `the notice is at ${y}`);
  await ada.waitForText("#status", "s left");
  await ada.waitForText("#sword", "Ada, locked in a match");
});

test("names the winner, pays once, and ends with the ledger's state", async () => {
  await bo.click("#surrender");
  await cy.waitForText("#status", "s left");
  await cy.tap("#surrender");
  await ada.waitForText("#notice", "You won");
  await cy.waitForText("#notice", "Ada won the match.");
  await ada.waitForText("#wallet", /^87$/);
  await ada.waitForText("#status", "Finished");
  await ada.locator("#committed .soldier").first().waitFor({ state: "detached" });
  assert.deepEqual(await listPieces(ada, "live"), await listPieces(ada, "committed"));
  await bo.reload();
  await bo.waitForText("#notice", "Ada won the match.");
  await ada.click("#sell");
  await ada.waitForText("#wallet", /^117$/);
});

test("returns the fee of a cancelled match", async () => {
  await bo.click("#play");
  await bo.waitForText("#wallet", /^80$/);
  await bo.click("#cancel");
  await bo.waitForText("#notice", "your fee was returned");
  await bo.waitForText("#wallet", /^90$/);
});

test("plays against the house until the wallet is empty, and says so", async () => {
  await cy.tap("#buy");
  for (let balance = 50; balance >= 0; balance -= 10) {
    await cy.tap("#play");
    await cy.tap("#start");
    await cy.waitForText("#players", "house: base");
    await cy.tap("#surrender");
    await cy.waitForText("#notice", "house won the match.");
    await cy.waitForText("#wallet", new RegExp(`^${balance}$`));
  }
  await cy.tap("#play");
  await cy.waitForText("#notice", "That costs 10 coins, and you have 0.");
  await cy.tap("#refill");
  await cy.waitForText("#wallet", /^100$/);
});

test("refuses the actions of another site, and throws no error", async () => {
  const response = await fetch(`${url}/play`, {
    method: "POST",
    headers: { origin: "http://example.test" },
  });
  assert.equal(response.status, 404);
  assert.deepEqual(pageErrors, []);
});
