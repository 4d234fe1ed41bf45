// The address of a replay names a match that does not exist. The page must not play another one.
// With --control no match has started.
import { launchBrowser } from "../../http/browser.js";
import { isControl, runCase, settle } from "../support/case.mjs";
import { openArenaLobby, openPage, waitForText } from "../support/pages.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const browser = await launchBrowser();
  const { url, players } = await openArenaLobby(browser);
  if (!isControl) {
    await players[0].click("#start");
    await waitForText(players[0], "#status", "s left");
  }
  const page = await openPage(browser, `${url}/watch#replay/match/deadbeef`);
  const result = await settle(waitForText(page, "#banner", /No (such )?match/), 10_000);
  return { hasPassed: "value" in result, message: await page.textContent("#banner") };
});
