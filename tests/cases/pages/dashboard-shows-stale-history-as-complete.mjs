// docs/reference/dashboard.md: one of two archives is cut off from the voters, and a key is written twice more.
// Its look-up must list all three changes, or say where the history ends. --control cuts nothing.
import { launchBrowser } from "../../http/browser.js";
import { Transaction, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";
import { lookUp } from "../support/pages.mjs";
import { listCutRules } from "../support/recordings.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ archiveCount: 2 });
  await cluster.startNodes();
  const [client, browser] = [await cluster.connect(), await launchBrowser()];
  const lookUpSword = (hasText) => lookUp(browser, cluster, { record: "sword" }, hasText);
  await client.write(new Transaction().put("sword", "first"));
  // The page's node keeps asking the archive that has answered last.
  await cluster.stopNode("archive-2");
  await lookUpSword(/History.*first/);
  await cluster.startNodes([cluster.getNode("archive-2")]);
  if (!isControl) setRules(listCutRules(cluster, cluster.archives[0]));
  for (const value of ["second", "third"])
    await client.write(new Transaction().put("sword", value));
  const result = await settle(lookUpSword(/History.*(third|up to height|behind)/), 10_000);
  return { hasPassed: "value" in result, message: await lookUpSword(/History/) };
});
