/* global document */
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Client } from "@leasehold/client";
import { chromium } from "playwright-core";
import WebSocket from "ws";

const BROWSER_FLAGS = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--disable-quic",
];

async function stepTowardCoin(page) {
  const key = await page.evaluate(() => {
    const [player, coin] = [".player", ".coin"].map((name) =>
      document.querySelector(`#live ${name}`).dataset.position.split(",").map(Number),
    );
    if (player[0] !== coin[0]) return player[0] < coin[0] ? "ArrowRight" : "ArrowLeft";
    if (player[1] !== coin[1]) return player[1] < coin[1] ? "ArrowDown" : "ArrowUp";
    return "Shift";
  });
  await page.keyboard.press(key, { delay: 20 });
}

test(
  "plays through a killed executor and pays the pool once",
  { timeout: 240_000 },
  async (context) => {
    const server = spawn(
      process.execPath,
      [fileURLToPath(new URL("../dist/main.js", import.meta.url))],
      { stdio: ["ignore", "pipe", "inherit"] },
    );
    context.after(() => server.kill() && once(server, "exit"));
    const [line] = await once(createInterface(server.stdout), "line");
    const executablePath =
      process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
    const browser = await chromium.launch({ executablePath, args: BROWSER_FLAGS });
    context.after(() => browser.close());
    const page = await browser.newPage({ viewport: { width: 1150, height: 900 } });
    const pageErrors = [];
    page.on("pageerror", (error) => pageErrors.push(error));
    page.setDefaultTimeout(60_000);
    const waitForText = (selector, hasText) =>
      page.locator(selector, { hasText }).first().waitFor();
    const readNumber = async (selector) => Number(await page.textContent(selector));

    await page.goto(line.split(" ").at(-1));
    await waitForText("#ledger .playerWallet", /^100$/);
    await page.click("#play");
    await waitForText("#ledger .pool", /^20$/);
    await waitForText("#notices li", "Playing on delegation 1");
    await page.click("#sell");
    await waitForText("#notices li", /Refused: .* is locked by delegation 1/);
    while ((await readNumber("#live .playerScore")) < 1) await stepTowardCoin(page);

    await page.click("#kill");
    await waitForText("#notices li", "Rolled back to the checkpoint");
    await waitForText("#notices li", "Playing on delegation 2");
    const scoreAfterRollback = await readNumber("#live .playerScore");
    while ((await readNumber("#live .playerScore")) === scoreAfterRollback)
      await stepTowardCoin(page);
    if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT });
    while ((await page.locator("#notices .outcome").count()) === 0) await stepTowardCoin(page);

    await waitForText("#ledger .caption", "not delegated");
    const balances = await Promise.all(
      [".playerWallet", ".botWallet", ".pool"].map((name) => readNumber(`#ledger ${name}`)),
    );
    const winner = /to the (\w+)/.exec(await page.textContent("#notices .outcome"))[1];
    assert.deepEqual(balances, winner === "player" ? [110, 90, 0] : [90, 110, 0]);
    await page.click("#sell");
    await waitForText("#ledger .sword", "merchant");
    assert.equal(await page.locator("#notices .outcome").count(), 1);
    assert.deepEqual(pageErrors, []);

    // A page that reloads releases its slot, so the next join continues the slot epoch.
    const settings = await page.evaluate(async () =>
      (await fetch("/settings", { method: "POST" })).json(),
    );
    const client = new Client({ ...settings.result, createSocket: (url) => new WebSocket(url) });
    context.after(() => client.close());
    for (let index = 0; index < 3; index++) {
      await page.reload();
      await waitForText("#ledger .sword", "merchant");
      await page.click("#play");
      await waitForText("#notices li", "Playing on delegation 3");
    }
    const sequence = Number((await page.textContent("#live .caption")).split(" ").at(-1));
    for await (const { delegations } of client.watch({ delegation: 3 })) {
      if (!(delegations[0]?.committedSequence > sequence)) continue;
      assert.deepEqual(delegations[0].slots[1].epochStarts, [0]);
      break;
    }
  },
);
