// All executors of the arena are paused while a spectator watches live. The page must say why nothing moves.
// With --control they run, and the page must move.
import { launchBrowser } from "../../http/browser.js";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { listArenaNodes, openArenaLobby, openPage, waitForText } from "../support/pages.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const browser = await launchBrowser();
  const { url, players } = await openArenaLobby(browser);
  await players[0].click("#start");
  const page = await openPage(browser, `${url}/watch`);
  await page.locator("#mode-live[href]").click();
  await waitForText(page, "#seats", /base 100%/);
  const readNotices = () => page.locator("#banner, #status").allTextContents();
  const removeClock = (texts) => texts.join().replace(isControl ? "" : /\d+:\d+/g, "");
  const before = removeClock(await readNotices());
  if (!isControl) for (const { pid } of listArenaNodes(/executor-\d/)) process.kill(pid, "SIGSTOP");
  await sleep(15_000);
  const after = removeClock(await readNotices());
  return { hasPassed: after !== before, message: after };
});
