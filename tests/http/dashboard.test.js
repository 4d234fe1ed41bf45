import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const BINARY =
  process.env.LEASEHOLD_BINARY ??
  fileURLToPath(new URL("../../target/debug/leasehold", import.meta.url));
const BROWSER_FLAGS = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--disable-quic",
];
const KEY = `<img src=x onerror="document.title='key'">&amp;#`;
const VALUE = `</code><script>document.title='value'</script>`;
const NAME = `<b>match</b>`;

let directory, dev, nodes, browser, page;
const pageErrors = [];
const requestedOrigins = new Set();

async function runCommand(...commandArguments) {
  const options = ["--json", "--profile", join(directory, "client.toml")];
  return JSON.parse((await promisify(execFile)(BINARY, [...commandArguments, ...options])).stdout);
}

const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const killNode = (name) => process.kill(nodes.find((node) => node.name === name).pid, "SIGKILL");

async function lookUp(kind, text) {
  await page.selectOption("#lookup-kind", kind);
  await page.fill("#lookup-text", text);
  await page.click("#lookup button");
}

before(async () => {
  directory = await mkdtemp(join(tmpdir(), "leasehold-dashboard-"));
  dev = spawn(BINARY, ["dev", "--dir", directory], { stdio: ["ignore", "pipe", "ignore"] });
  await once(createInterface(dev.stdout), "line");
  nodes = JSON.parse(await readFile(join(directory, "nodes.json"), "utf8"));
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: BROWSER_FLAGS });
  page = await browser.newPage();
  page.setDefaultTimeout(45_000);
  page.on("pageerror", (error) => pageErrors.push(error));
  page.on("request", (request) => requestedOrigins.add(new URL(request.url()).origin));
  await page.goto(nodes[0].http);
});

after(async () => {
  await browser?.close();
  if (dev.kill()) await once(dev, "exit");
  await rm(directory, { recursive: true });
});

test("shows blocks, the budget by class, commit lag and executors", async () => {
  await runCommand("put", KEY, "old");
  await runCommand("delegate", KEY, "--name", NAME, "--executor", "executor-1");
  await runCommand("put", "binary", "AP8=", "--base64");
  await runCommand("apply", "1", "--delete", KEY, "--wait", "committed");

  await waitForText("#node", "ledger-1");
  await waitForText("#delegation-count", /^1$/);
  await waitForText("#executors tr", /executor-1.*1 of 100,000\d\.\d sserving/);
  await waitForText("#lag-legend", /p99 \d+\.\d s/);
  await waitForText("#blocks tr", /\d of 800/);
  const series = await page
    .locator("#budget-legend li", { hasText: "direct" })
    .getAttribute("class");
  assert.equal(await page.locator(`#budget-chart rect.${series}`).count(), 2);
  assert.ok(await page.locator("#alert").isHidden());
});

test("shows markup in keys, values and names as text", async () => {
  await runCommand("undelegate", "1");
  await runCommand("put", KEY, VALUE);
  await runCommand("delegate", KEY, "--name", `${NAME} 2`, "--executor", "executor-1");
  await lookUp("record", KEY);
  await waitForText("#lookup-result", "At height");
  const cells = await page.locator("#lookup-result td").allTextContents();
  assert.deepEqual([cells[0], cells[1], cells[3]], [KEY, VALUE, "2"]);

  await page.click("#lookup-result td:nth-child(4) a");
  await waitForText("#lookup-result td", `${NAME} 2`);
  await page.getByRole("link", { name: KEY }).click();
  await waitForText("#lookup-result code", VALUE);
  await lookUp("prefix", "bin");
  await waitForText("#lookup-result code", "0x00ff");
  await lookUp("delegation", "99");
  await waitForText("#lookup-result .error", "delegation 99 does not exist");
  await lookUp("prefix", "<");
  await waitForText("#lookup-result code", VALUE);
  assert.equal(await page.locator("main img, main script, main b").count(), 0);
  assert.equal(await page.title(), "Leasehold");
});

test("shows the revert of a killed executor", async () => {
  killNode("executor-1");
  await waitForText("#reverts tr", /executor-1lease expired1$/);
  await waitForText("#executor-count", /^1$/);
  await lookUp("delegation", "2");
  await waitForText("#lookup-result", "reverted, lease expired, resumable");
});

test("warns when its node has no leader, and when its node is down", async () => {
  ["ledger-2", "ledger-3", "ledger-4"].forEach(killNode);
  await waitForText("#alert", "knows no leader");
  killNode("ledger-1");
  await waitForText("#alert", "Failed to fetch");
});

test("loads nothing from another origin, and throws no error", () => {
  assert.deepEqual([...requestedOrigins], [nodes[0].http]);
  assert.deepEqual(pageErrors, []);
});
