// A player of the arena joins the lobby and closes the tab. 20 s later, another player starts a match.
// The first player must not pay its fee. With --control that player leaves the lobby before closing the tab.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import WebSocket from "ws";
import { getWalletKey } from "../../../examples/arena/dist/records.js";
import { launchBrowser } from "../../http/browser.js";
import { BINARY, Client, isControl, runCase, sleep } from "../support/case.mjs";

/** Clicks the button of `action`, and returns the player's session from the server's response. */
async function clickAction(page, action) {
  const [response] = await Promise.all([
    page.waitForResponse(`**/${action}`),
    page.click(`#${action}`),
  ]);
  if (!response.ok()) throw new Error(`/${action} failed: ${await response.text()}`);
  return response.json();
}

await runCase({ ignoresRejections: true }, async () => {
  const server = spawn(process.execPath, ["examples/arena/dist/main.js"], {
    stdio: ["ignore", "pipe", "inherit"],
    env: { ...process.env, LEASEHOLD_BINARY: BINARY },
  });
  process.on("exit", () => server.kill());
  const [line] = await once(createInterface(server.stdout), "line", {
    signal: AbortSignal.timeout(120_000),
  });
  const url = line.replace("Play at ", "");
  const browser = await launchBrowser();
  const [closedPage, openPage] = [await browser.newPage(), await browser.newPage()];
  await closedPage.goto(url);
  const { name } = await clickAction(closedPage, "play");
  if (isControl) await clickAction(closedPage, "cancel");
  await closedPage.close();

  const settings = await (await fetch(`${url}/settings`)).json();
  const client = new Client({ ...settings, createSocket: (address) => new WebSocket(address) });
  const readBalance = async () =>
    (await client.read([getWalletKey(name)])).getInteger(getWalletKey(name));
  const expectedBalance = await readBalance();
  await sleep(20_000);
  await openPage.goto(url);
  await clickAction(openPage, "play");
  await clickAction(openPage, "start");
  const balance = await readBalance();
  return {
    hasPassed: balance === expectedBalance,
    message: `the closed tab's balance is ${balance}, expected ${expectedBalance}`,
  };
});
