// Starts Chromium for the tests of the pages.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const BROWSER_FLAGS = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--disable-quic",
];

export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: BROWSER_FLAGS });
}
