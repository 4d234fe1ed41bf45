// A player of the arena is typing in the chat when the match ends. The focus must not move to a button, where the
// next spaces would start and pay for a new match. With --control the match continues.
import { launchBrowser } from "../../http/browser.js";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { openArenaLobby, waitForText } from "../support/pages.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const [ada, bo] = (await openArenaLobby(await launchBrowser())).players;
  await ada.click("#start");
  for (const page of [ada, bo]) await waitForText(page, "#status", "s left");
  await ada.fill("#chat-text", "good");
  if (!isControl) {
    await bo.click("#surrender");
    await waitForText(ada, "#notice", "You won");
    await ada.locator("#play").waitFor();
  }
  await sleep(1000);
  const focusedId = await ada.evaluate("document.activeElement.id");
  return { hasPassed: !["play", "start"].includes(focusedId), message: `the focus: ${focusedId}` };
});
