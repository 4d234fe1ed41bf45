// docs/reference/dashboard.md: two values that differ by a zero-width space must look different.
// With --control they differ by a letter.
import { launchBrowser } from "../../http/browser.js";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { openPage, waitForText } from "../support/pages.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const other = isControl ? "annx" : "ann\u200b";
  await client.write(new Transaction().put("owner/1", "ann").put("owner/2", other));
  const page = await openPage(await launchBrowser(), `${cluster.nodes[0].http}/#prefix=owner/`);
  await waitForText(page, "#lookup-result", "owner/2");
  const widths = await page
    .locator('td[data-label="Value"] code')
    .evaluateAll((values) => values.map((value) => value.offsetWidth));
  return { hasPassed: new Set(widths).size === 2, message: `the values' widths: ${widths}` };
});
