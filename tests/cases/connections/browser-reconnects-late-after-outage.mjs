// The retry delays in docs/reference/connections.md (at most 4.8 s with jitter): a player's browser has no
// network for `--seconds`. Its next transaction must apply within 6 s of the network's return.
// `--browser` is firefox or chromium. `--control` uses Chromium.
import {
  BROWSER_GROUP_ID,
  PAGE_PORT,
  joinMatch,
  measureApply,
  separateHosts,
  startBrowser,
} from "../support/browser.mjs";
import { getOption, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  separateHosts(cluster);
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"] });
  const evaluate = await startBrowser(
    cluster,
    isControl ? "chromium" : getOption("browser", "firefox"),
  );
  await evaluate(
    joinMatch,
    game.issueToken(1, { rules: [{ allow: "increase", keys: ["score"] }] }),
  );
  await evaluate(measureApply, 5000);
  const outageSeconds = getOption("seconds", 90);
  setRules([`meta skgid ${BROWSER_GROUP_ID} tcp dport != ${PAGE_PORT} reject with tcp reset`]);
  await sleep(outageSeconds * 1000);
  setRules([]);
  const latencyMs = await evaluate(measureApply, 70000);
  return {
    hasPassed: latencyMs < 6000,
    message: `a transaction applied ${latencyMs} ms after an outage of ${outageSeconds} s`,
  };
});
