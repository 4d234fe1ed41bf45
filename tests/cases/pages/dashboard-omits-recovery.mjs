// docs/reference/dashboard.md: an executor is paused until its match reverts, and then recovers it without a loss.
// The page must not report only a revert. --control pauses nothing.
import { launchBrowser } from "../../http/browser.js";
import { Transaction, isControl, runCase, settle, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { openPage, waitForText } from "../support/pages.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"], recoveryTimeoutMs: 60_000 });
  await game.apply(new Transaction().add("score", 1));
  const { number } = game;
  if (!isControl) {
    cluster.signalNode("executor-1", "SIGSTOP");
    await waitUntil("the revert", 60_000, async () => (await client.getDelegation(number)).end);
    cluster.signalNode("executor-1", "SIGCONT");
    await waitUntil("the recovery", 60_000, () => game.number > number);
  }
  const page = await openPage(await launchBrowser(), cluster.nodes[0].http);
  await waitForText(page, "#height", /\d/);
  await settle(waitForText(page, "#health", /reverted|recovered/), 10_000);
  const text = await page.textContent("#health");
  return { hasPassed: !text.includes("reverted") || text.includes("recovered"), message: text };
});
