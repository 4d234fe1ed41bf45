// docs/reference/dashboard.md: the dashboard must not state that a prefix has no record if its records are private.
// With --control the record is public.
import { launchBrowser } from "../../http/browser.js";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const match = await client.delegate("cards", {
    keys: ["hand/ann"],
    privatePrefixes: isControl ? [] : ["hand/"],
  });
  const { committed } = await match.apply(new Transaction().put("hand/ann", "ace"));
  await committed;
  const page = await (await launchBrowser()).newPage();
  await page.goto(cluster.nodes[0].http);
  await page.selectOption("#lookup-kind", "prefix");
  await page.fill("#lookup-text", "hand/");
  await page.click("#lookup button");
  const text = await page.locator("#lookup-result", { hasText: /record|hand\/ann/i }).textContent();
  return {
    hasPassed: !text.includes("No record has this prefix"),
    message: `the lookup of hand/ shows "${text}"`,
  };
});
