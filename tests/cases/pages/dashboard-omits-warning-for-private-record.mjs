// docs/reference/dashboard.md: the look-up of a resumable match's private record must warn that a write abandons
// the match. With --control the record is public.
import { launchBrowser } from "../../http/browser.js";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { lookUp } from "../support/pages.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const game = await client.delegate("cards", {
    keys: ["hand/ann"],
    privatePrefixes: isControl ? [] : ["hand/"],
    transaction: new Transaction().put("hand/ann", "ace"),
  });
  await game.revoke();
  const text = await lookUp(await launchBrowser(), cluster, { record: "hand/ann" }, /hand\/ann/);
  return { hasPassed: text.includes("abandons"), message: text };
});
