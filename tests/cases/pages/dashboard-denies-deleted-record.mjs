// docs/reference/dashboard.md: a search for a deleted key must show its history. --control keeps the record.
import { launchBrowser } from "../../http/browser.js";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { lookUp } from "../support/pages.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ archiveCount: 1 });
  const [client, browser] = [await cluster.connect(), await launchBrowser()];
  await client.write(new Transaction().put("sword", "ann"));
  if (!isControl) await client.write(new Transaction().delete("sword"));
  await lookUp(browser, cluster, { record: "sword" }, /History.*ann/);
  const text = await lookUp(browser, cluster, { search: "sword" }, /sword/);
  return { hasPassed: text.includes("History"), message: text };
});
