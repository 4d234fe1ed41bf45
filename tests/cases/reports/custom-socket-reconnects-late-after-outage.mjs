// The retry delays in docs/connections.md (at most 4.8 s with jitter): a page in Firefox has no network for 90 s.
// Its next transaction must apply within 6 s of the network's return.
// Trigger: its client has `createSocket`. With --control it has the default.
/* global Client -- Defined in the page. */
import fs from "node:fs";
import {
  BROWSER_GROUP_ID,
  PAGE_PORT,
  joinMatch,
  measureApply,
  separateHosts,
  startBrowser,
} from "../support/browser.mjs";
import { Cluster, runCase, sleep } from "../support/firewall-cluster.mjs";

const OUTAGE_SECONDS = 90;

await runCase(async (isControl) => {
  const cluster = await Cluster.create();
  separateHosts(cluster);
  await cluster.startAll();
  const owner = await cluster.connectClient();
  const game = await owner.delegate("match", { keys: ["score"] });
  const evaluate = await startBrowser(cluster, "firefox");
  if (!isControl) {
    const profile = fs.readFileSync(`${cluster.directory}/client.toml`, "utf8");
    await evaluate(
      (options) => {
        globalThis.client.close();
        globalThis.client = new Client({ ...options, createSocket: (url) => new WebSocket(url) });
      },
      {
        chainId: /chain_id = "(.*)"/.exec(profile)[1],
        ledgerUrls: cluster.voters.map((node) => node.http),
      },
    );
  }
  await evaluate(
    joinMatch,
    game.issueToken(1, { rules: [{ allow: "increase", keys: ["score"] }] }),
  );
  await evaluate(measureApply, 5000);
  cluster.setRules([
    `meta skgid ${BROWSER_GROUP_ID} tcp dport != ${PAGE_PORT} reject with tcp reset`,
  ]);
  await sleep(OUTAGE_SECONDS * 1000);
  cluster.setRules([]);
  const latencyMs = await evaluate(measureApply, 70000);
  return {
    hasPassed: latencyMs < 6000,
    message: `a transaction applied ${latencyMs} ms after an outage of ${OUTAGE_SECONDS} s`,
  };
});
