// A cluster, a client, and a page that shows the first voter's dashboard.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { connect, DevCluster } from "@leasehold/client/node";
import { launchBrowser } from "./browser.js";

const BINARY =
  process.env.LEASEHOLD_BINARY ??
  fileURLToPath(new URL("../../target/debug/leasehold", import.meta.url));

export async function startFixture(options) {
  const [cluster, browser] = await Promise.all([
    DevCluster.start(BINARY, options),
    launchBrowser(),
  ]);
  const client = await connect(cluster.profilePath);
  after(async () => {
    client.close();
    await browser.close();
    await cluster.stop();
  });
  const errors = [];
  const openPage = async (url, options) => {
    const page = await browser.newPage(options);
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => errors.push(error));
    page.on("request", (request) => {
      if (new URL(request.url()).origin !== new URL(url).origin) errors.push(request.url());
    });
    await page.goto(url);
    return Object.assign(page, {
      waitForText: (selector, hasText) => page.locator(selector, { hasText }).first().waitFor(),
      async lookUp(kind, text) {
        await page.selectOption("#lookup-kind", kind);
        await page.fill("#lookup-text", text);
        await page.click("#lookup button");
      },
    });
  };
  const runCommand = async (profile, ...commandArguments) => {
    const options = ["--json", "--profile", cluster.profilePath.replace("client.toml", profile)];
    const { stdout } = await promisify(execFile)(BINARY, [...commandArguments, ...options]);
    return JSON.parse(stdout);
  };
  return {
    cluster,
    client,
    runCommand,
    openPage,
    page: await openPage(cluster.nodes[0].http),
    /** No page threw an error, or loaded anything from another origin. */
    checkNoErrors: () => assert.deepEqual(errors, []),
  };
}
