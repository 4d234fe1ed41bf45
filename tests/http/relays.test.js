// The dashboard of a voter whose cluster has two relays.

import { test } from "node:test";
import { startFixture } from "./fixture.js";

const { cluster, client, page, checkNoErrors } = await startFixture(["--relays", "2"]);

test("shows the relays' spectators, and which relays admit none", async () => {
  await page.waitForText("#relays tr", /^relay-2serving0 of 16,384/);
  const game = await client.delegate("match", { keys: ["score"] });
  await client.join(game.issueObserverToken());
  cluster.signalNode("relay-1", "SIGKILL");
  await page.waitForText("#relays tr", /^relay-2serving1 of 16,384/);
  await page.waitForText("#health.warning", "Not every relay admits spectators");
  cluster.signalNode("relay-2", "SIGKILL");
  await page.waitForText("#health.critical", "No relay admits spectators");
  checkNoErrors();
});
