// A player of the arena closes the tab just before the match starts, and must forfeit after 30 s.
// With --control the tab closes once that player has connected.
import { launchBrowser } from "../../http/browser.js";
import { isControl, runCase, settle, sleep } from "../support/case.mjs";
import { openArenaLobby, waitForText } from "../support/pages.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const [ada, bo] = (await openArenaLobby(await launchBrowser())).players;
  // An open dialog stops the page's scripts, so it stays in the lobby and never joins.
  const dialog = bo.waitForEvent("dialog");
  const freezePage = () => bo.evaluate(() => void setTimeout(() => globalThis.alert("away")));
  if (!isControl) await freezePage();
  await ada.click("#start");
  await waitForText(ada, "#status", "s left");
  if (isControl)
    await waitForText(bo, "#status", "s left")
      .then(() => sleep(2000))
      .then(freezePage);
  await dialog;
  const result = await settle(waitForText(ada, "#chat-log", "forfeits"), 45_000);
  return { hasPassed: "value" in result, message: await ada.textContent("#players") };
});
