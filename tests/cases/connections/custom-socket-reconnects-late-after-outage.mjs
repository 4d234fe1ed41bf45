// The retry delays in docs/reference/connections.md (at most 4.8 s with jitter): a page in Firefox has no network for 90 s.
// Its next transaction must apply within 6 s of the network's return.
// Trigger: its client has `createSocket`. With --control it has the default.
/* global Client -- Defined in the page. */
import fs from "node:fs";
import { runOutageCase } from "../support/browser-outage.mjs";

async function preparePage(evaluate, cluster) {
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

await runOutageCase("firefox", { preparePage });
