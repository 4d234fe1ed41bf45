// The dashboard of a voter whose cluster has two archives.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Transaction } from "@leasehold/client";
import { startFixture } from "./fixture.js";

const { cluster, client, page, checkNoErrors } = await startFixture(["--archives", "2"]);
const listCells = (label) => page.locator(`#history td[data-label="${label}"]`).allTextContents();

test("shows a record's history, also while one archive is down", async () => {
  await page.waitForText("#voters tr", /^archive-2archive/);
  await client.write(new Transaction().put("sword", "<b>ann</b>"));
  const game = await client.delegate("match", { keys: ["sword"] });
  await page.lookUp("search", "sword");
  await page.waitForText("#history td", "lock");
  cluster.signalNode("archive-1", "SIGKILL");
  await game.finish(new Transaction().put("sword", "bob"));
  await page.waitForText("#history td", "return");
  assert.deepEqual(await listCells("Cause"), ["write", "lock", "return"]);
  assert.deepEqual(await listCells("Value"), ["<b>ann</b>", "<b>ann</b>", "bob"]);
  assert.deepEqual(await listCells("By"), ["client", "client", "client"]);
  await page.waitForText("#health.warning", "archive-1 is unreachable.");
});

test("still shows the record while no archive answers", async () => {
  cluster.signalNode("archive-2", "SIGKILL");
  await page.waitForText("#health.critical", "No archive is current");
  await page.waitForText("#lookup-result .note", "unavailable");
  await page.waitForText("#lookup-result td", "bob");
  await cluster.restartNode("archive-1");
  await page.waitForText("#history td", "return");
  checkNoErrors();
});
