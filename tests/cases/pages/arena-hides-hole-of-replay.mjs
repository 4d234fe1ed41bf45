// The arena's archives and both executors of a match are killed, so its recording has a hole. The replay must mark
// that, instead of claiming every committed tick. --control kills nothing, and must claim them.
import { spawn } from "node:child_process";
import { launchBrowser } from "../../http/browser.js";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { listArenaNodes, openArenaLobby, openPage, waitForText } from "../support/pages.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const browser = await launchBrowser();
  const { url, players } = await openArenaLobby(browser);
  const [ada] = players;
  await ada.click("#start");
  await waitForText(ada, "#placement", "as standby");
  if (!isControl) {
    const archives = listArenaNodes(/archive-\d/);
    archives.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
    await sleep(4000);
    await ada.click("#kill-both");
    await sleep(12_000);
    for (const { command } of archives) spawn(command[0], command.slice(1), { stdio: "ignore" });
  }
  await ada.click("#surrender");
  const page = await openPage(
    browser,
    new URL(await ada.getAttribute("#replay[href]", "href"), url).href,
  );
  await waitForText(page, "#banner", "Bo won the match.");
  const text = await page.textContent("main");
  const isMarked = /missing|hole/.test(text);
  return { hasPassed: isMarked !== isControl, message: await page.textContent("#explanation") };
});
