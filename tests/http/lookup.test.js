// The dashboard as someone in support uses it.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Transaction } from "@leasehold/client";
import { startFixture } from "./fixture.js";

const KEY = `<img src=x onerror="document.title='key'">&amp;#`;
const VALUE = `</code><script>document.title='value'</script>`;
const NAME = `<b>match</b>`;

const { cluster, client, page, openPage, runCommand, checkNoErrors } = await startFixture();
const getProperty = (label) =>
  page.locator(`#lookup-result [data-key="${label}"] dd`).textContent();

test("says why a record is locked, and shows markup as text", async () => {
  await client.write(new Transaction().put(KEY, VALUE));
  const game = await client.delegate(NAME, { keys: [KEY], executor: "executor-1" });
  await page.lookUp("record", KEY);
  await page.waitForText("#lookup-result p", /The match <b>match<\/b> of \w+ locks .* in 30 min/);
  const cells = await page.locator("#lookup-result td").allTextContents();
  assert.deepEqual(cells.slice(0, 3), [KEY, String(game.number), VALUE]);
  await page.waitForText("#lookup-result .note", "history needs an archive");
  assert.match(await getProperty("Ends"), /^in 30 min \(height/);
  assert.match(await getProperty("Checkpoint"), /^sequence 0, \d+ s ago/);
  await page.click('#lookup-result [data-key="Owner"] a');
  await page.waitForText("#lookup-result th", "Standby");
  await page.waitForText("#lookup-result td", NAME);
  assert.equal(await page.locator("main img, main script, main b").count(), 0);
  assert.equal(await page.title(), "Leasehold");
});

test("finds a match by name, and says what does not exist", async () => {
  await page.lookUp("name", NAME);
  assert.equal(await getProperty("Executor"), "executor-1");
  await page.click('#lookup-result [data-key="Keys"] a');
  await page.waitForText("#lookup-result code", VALUE);
  await page.lookUp("name", "unknown");
  await page.waitForText("#lookup-result", "No match has the name unknown");
  await client.delegate("unknown", { keys: ["later"] });
  await page.waitForText('#lookup-result [data-key="State"]', "active");
  await page.lookUp("delegation", "99");
  await page.waitForText("#lookup-result .error", "delegation 99 does not exist");
});

test("shows a held credit and an integer", async () => {
  await client.write(new Transaction().add("wallet", 1234).add("pool", 50));
  const game = await client.delegate("wallet", { keys: ["wallet"] });
  await client.write(new Transaction().credit("pool", "wallet", 50));
  await page.lookUp("record", "wallet");
  await page.waitForText('td[data-label="Held credit"]', /^50$/);
  await page.waitForText('td[data-label="Value"]', "1,234 0xd204");
  await page.waitForText("#lookup-result p", "is added when the match wallet ends");
  await game.finish();
  await page.waitForText("#lookup-result", "No delegation locks this record.");
  await page.waitForText('td[data-label="Value"]', "1,284");
});

test("finds a key, a name and a number by default, and marks a resumable match's record", async () => {
  const game = await client.delegate("searched match", { keys: ["searched/key"] });
  const viewer = await openPage(cluster.nodes[0].http);
  const search = async (text, selector, expected) => {
    await viewer.fill("#lookup-text", text);
    await viewer.press("#lookup-text", "Enter");
    await viewer.waitForText(`#lookup-result ${selector}`, expected);
  };
  await search("searched match", '[data-key="Delegation"]', String(game.number));
  await search("searched", "p", "No record, match name or delegation number is searched");
  await search(String(game.number), '[data-key="Name"]', /searched.match/);
  await search("searched/key", "p", "locks this record until");
  await game.revoke();
  await viewer.waitForText('td[data-label="Locked by"]', `none, but ${game.number} may resume`);
  await game.abandon();
  await viewer.waitForText("#lookup-result p", "No record, match name or delegation number");
  await viewer.close();
});

test("says why a credit to an unlocked record is held", async () => {
  await client.write(new Transaction().put("short", "abc").add("pool", 2));
  const { number } = await client.delegate("revoked", { keys: ["reserved"] });
  await runCommand("client.toml", "revoke", String(number));
  await client.write(new Transaction().credit("pool", "short", 1).credit("pool", "reserved", 1));
  await page.lookUp("record", "short");
  await page.waitForText("#lookup-result p", "while the value has fewer than 8 bytes");
  await page.lookUp("record", "reserved");
  await page.waitForText("#lookup-result p", /waits for the match revoked.* abandoned in 10 min/);
  await page.waitForText('td[data-label="Locked by"]', `none, but ${number} may resume`);
});

test("shows the program, and the prefix that locks an absent record", async () => {
  const module = await readFile(new URL("../../crates/skirmish/skirmish.wasm", import.meta.url));
  const program = await client.deployProgram(module);
  await client.delegate("program", { prefixes: ["unit/"], program, tickMs: 250 });
  await page.lookUp("record", "unit/absent");
  assert.equal(await getProperty("Program"), `${program}, with a tick every 250 ms`);
  assert.equal(await getProperty("Owned prefixes"), "unit/ ");
  await page.waitForText("#programs tr", program);
});

test("pages through a prefix", async () => {
  const keys = Array.from({ length: 250 }, (_, index) => `page/${1000 + index}`);
  await client.write(keys.reduce((partial, key) => partial.put(key, ""), new Transaction()));
  await page.lookUp("prefix", "page/");
  const listed = [];
  while (listed.length < keys.length) {
    if (listed.length > 0) await page.getByRole("link", { name: "Next page" }).click();
    await page.waitForText("#lookup-result td", keys[listed.length]);
    listed.push(...(await page.locator('td[data-label="Key"]').allTextContents()));
  }
  assert.deepEqual(listed, keys);
  assert.equal(await page.getByRole("link", { name: "Next page" }).count(), 0);
});

test("removes the previous answer while a look-up is pending", async () => {
  const held = new Promise((resolve) => page.route("**/v1/records?*", resolve, { times: 1 }));
  await page.lookUp("record", "wallet");
  const route = await held;
  assert.equal(await page.textContent("#lookup-result"), "Looking up…");
  await route.continue();
  await page.waitForText("#lookup-result", "1,284");
});

test("keeps the focus and the selection across refreshes", async () => {
  await page.lookUp("record", KEY);
  await page.focus('#lookup-result [data-key="Owner"] a');
  const focused = await page.evaluateHandle("document.activeElement");
  await page.locator("#executors td", { hasText: "executor-2" }).locator("div").selectText();
  const height = (await client.getHeight()) + 8;
  await page.waitForFunction(
    (element) => Number(element[0].textContent.replaceAll(",", "")) > element[1],
    [await page.$("#height"), height],
  );
  assert.equal(await page.evaluate("String(getSelection())"), "executor-2");
  assert.ok(await focused.evaluate((link) => link === link.ownerDocument.activeElement));
});

test("keeps a selection in a line that changes", async () => {
  const line = page.locator('#lookup-result [data-key="Checkpoint"] dd');
  const text = await line.evaluate(({ firstChild, ownerDocument }) => {
    ownerDocument.getSelection().setBaseAndExtent(firstChild, 2, firstChild, 8);
    return firstChild.data;
  });
  await line.filter({ hasNotText: text }).waitFor();
  assert.equal(await page.evaluate("String(getSelection())"), "quence");
});

test("shows the lock and the spaces of a key on a phone", async () => {
  const key = ` a  b\u200b${"long".repeat(50)} `;
  await client.delegate("phone", { keys: [key] });
  const viewport = { width: 360, height: 700 };
  const url = `${cluster.nodes[0].http}/#${new URLSearchParams({ record: key })}`;
  const phone = await openPage(url, { viewport, isMobile: true, hasTouch: true });
  const { x, width } = await phone.locator('td[data-label="Locked by"] a').boundingBox();
  assert.ok(x >= 0 && x + width <= viewport.width, `the lock is at ${x}`);
  assert.equal(await phone.evaluate("document.documentElement.scrollWidth"), viewport.width);
  const symbols = await phone
    .locator('td[data-label="Key"] .invisible')
    .evaluateAll((spans) => spans.map((span) => span.offsetWidth > 0 && span.dataset.symbol));
  assert.deepEqual(symbols, ["␣", "␣", "␣", "U+200B", "␣"]);
});

test("stays short with 1,000 executors, and finds any of them", async () => {
  await page.route("**/v1/leases?*", async (route) => {
    const { height, leases } = await (await route.fetch()).json();
    const createLease = (_, index) => ({
      ...leases[0],
      id: index + 1,
      executor: `host-${index + 1}`,
      delegation_count: 40,
      expiry_height: height + (index === 776 ? 1 : 14),
    });
    await route.fulfill({ json: { height, leases: Array.from({ length: 1000 }, createLease) } });
  });
  await page.waitForText("#delegation-count", "40,000");
  await page.waitForText("#health", "Late renewals: host-777.");
  assert.match(await page.textContent("#executors tr:nth-child(2)"), /^host-777late/);
  await page.waitForText("#executors", "And 950 more.");
  await page.fill("#executor-filter", "host-999");
  assert.deepEqual(await page.locator("#executors td:first-child").allTextContents(), ["host-999"]);
  await page.unrouteAll({ behavior: "wait" });
});

test("does not deny a private record or its held credit", async () => {
  const game = await client.delegate("cards", { keys: ["hand/ann"], privatePrefixes: ["hand/"] });
  await (
    await game.apply(new Transaction().put("hand/ann", "ace"))
  ).committed;
  await page.lookUp("prefix", "hand/");
  await page.waitForText("#lookup-result", "No public record has this prefix.");
  await page.lookUp("record", "hand/ann");
  await page.waitForText('td[data-label="Held credit"]', "private");
  await game.finish();
});

test("measures ages without the viewer's clock", async () => {
  const game = await client.delegate("clock", { keys: ["clock"] });
  const viewer = await openPage(cluster.nodes[0].http);
  await viewer.addInitScript("{ const { now } = Date; Date.now = () => now() + 5 * 3600_000; }");
  await viewer.reload();
  await viewer.waitForText("#height", /\d/);
  await viewer.lookUp("name", "clock");
  const started = await viewer.textContent('#lookup-result [data-key="Started"] dd');
  assert.match(started, /^\d+ s ago/);
  await viewer.close();
  await game.finish();
});

test("limits the lock of a revoked match to one lease TTL", async () => {
  const game = await client.delegate("recalled", { keys: ["recalled"] });
  const viewer = await openPage(cluster.nodes[0].http);
  await viewer.route(`**/v1/delegations/${game.number}?*`, async (route) => {
    const delegation = await (await route.fetch()).json();
    await route.fulfill({ json: { ...delegation, revoke_height: delegation.height } });
  });
  await viewer.lookUp("record", "recalled");
  await viewer.waitForText("#lookup-result p", /was revoked, .* in 6 s at the latest/);
  await viewer.unrouteAll({ behavior: "ignoreErrors" });
  await viewer.close();
  await game.revoke();
  await page.lookUp("record", "recalled");
  await page.waitForText("#lookup-result p", "a write abandons that match");
});

test("loads nothing from another origin, and throws no error", checkNoErrors);
