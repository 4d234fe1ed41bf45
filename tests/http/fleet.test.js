// The dashboard of a cluster with a replica and regions, in which a failure reverts nothing.

import { test } from "node:test";
import { startFixture } from "./fixture.js";

const { cluster, client, page, checkNoErrors } = await startFixture(
  "--replicas 1 --executors 3 --regions eu".split(" "),
);

test("shows each executor's region and utilization", async () => {
  await page.waitForText("#executors tr", /^executor-1 euserving/);
  await page.waitForText('#executors td[data-label="Busy"]', /^\d+%$/);
});

test("names a replica that is behind or dead", async () => {
  await page.waitForText("#voters tr", /^replica-1replica/);
  await page.route("**/v1/voters?*", async (route) => {
    const json = await (await route.fetch()).json();
    for (const { status } of json.replicas) if (status) status.height -= 188;
    await route.fulfill({ json });
  });
  await page.waitForText("#health.warning", /replica-1 is 1\d\d blocks behind/);
  await page.unrouteAll({ behavior: "wait" });
  cluster.signalNode("replica-1", "SIGKILL");
  await page.waitForText("#health.warning", "replica-1 is unreachable.");
  await cluster.restartNode("replica-1");
  await page.waitForText("#health.good", "The cluster is healthy.");
});

test("names a dead executor that had only protected matches, until it is back", async () => {
  await client.delegate("protected", { keys: ["a"], executor: "executor-1", standby: true });
  await page.waitForText("#protected-count", /^1$/);
  cluster.signalNode("executor-1", "SIGKILL");
  await page.waitForText("#health.warning", "Lost in the last 5 minutes: executor-1.");
  await page.waitForText("#incidents tr", "lost executor-1");
  await cluster.restartNode("executor-1");
  await page.waitForText("#health.good", "The cluster is healthy.");
});

test("loads nothing from another origin, and throws no error", checkNoErrors);
