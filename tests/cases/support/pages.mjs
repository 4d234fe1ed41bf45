/** The dashboard and the arena in a browser. A case passes `launchBrowser`, by which the runner sees its requirement. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { createInterface } from "node:readline";
import { BINARY } from "./case.mjs";

export async function openPage(browser, url) {
  const page = await (await browser.newContext()).newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(url);
  return page;
}

/** Returns the text of the first element of `selector` that matches `hasText`, once there is one. */
export const waitForText = (page, selector, hasText) =>
  page.locator(selector, { hasText }).first().textContent();

/** Returns the dashboard's answer to `query`, such as `{ record: "key" }`, once it matches `hasText`. */
export async function lookUp(browser, cluster, query, hasText) {
  const page = await openPage(browser, `${cluster.nodes[0].http}/#${new URLSearchParams(query)}`);
  return waitForText(page, "#lookup-result", hasText);
}

/** Starts the arena's server, and returns its URL and the pages of two players in its lobby. */
export async function openArenaLobby(browser) {
  const server = spawn(process.execPath, ["examples/arena/dist/main.js"], {
    stdio: ["ignore", "pipe", "inherit"],
    env: { ...process.env, LEASEHOLD_BINARY: BINARY },
  });
  process.on("exit", () => server.kill());
  const [line] = await once(createInterface(server.stdout), "line", {
    signal: AbortSignal.timeout(120_000),
  });
  const [url, players] = [line.replace("Play at ", ""), []];
  while (players.length < 2) {
    const page = await openPage(browser, url);
    await page.click("#play");
    await waitForText(page, "#status", "Lobby");
    players.push(page);
  }
  await waitForText(players[0], "#players", "Bo: ready");
  return { url, players };
}

/** Returns the arena's nodes whose configuration's name matches `pattern`. A case sees only its own processes. */
export function listArenaNodes(pattern) {
  const pids = fs.readdirSync("/proc").filter((name) => /^\d+$/.test(name));
  const nodes = pids.map((pid) => {
    try {
      const command = fs.readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0").slice(0, -1);
      return { pid: Number(pid), command };
    } catch {
      return { command: [] }; // It has exited.
    }
  });
  return nodes.filter(({ command }) => command[0] === BINARY && pattern.test(command.join(" ")));
}
