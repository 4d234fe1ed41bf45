// A page has no network for 90 s. Its next transaction must apply within 6 s of the network's return.
import {
  BROWSER_GROUP_ID,
  PAGE_PORT,
  joinMatch,
  measureApply,
  separateHosts,
  startBrowser,
} from "./browser.mjs";
import { isControl, runCase, sleep } from "./case.mjs";
import { Cluster } from "./cluster.mjs";
import { setRules } from "./firewall.mjs";

const OUTAGE_SECONDS = 90;

const CUT_BROWSER = `meta skgid ${BROWSER_GROUP_ID} tcp dport != ${PAGE_PORT} reject with tcp reset`;

/**
 * `pageHeaders`, `preparePage` and `startProxy` are the trigger, which --control leaves out. `startProxy` gets the
 * stopped cluster, and returns the page's `ledgerUrls` and the `outageRule` for nft.
 */
export const runOutageCase = (browser, { pageHeaders, preparePage, startProxy }) =>
  runCase(async () => {
    const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
    separateHosts(cluster);
    const { outageRule = CUT_BROWSER, ...options } =
      (!isControl && (await startProxy?.(cluster))) || {};
    await cluster.startNodes();
    const owner = await cluster.connect();
    const game = await owner.delegate("match", { keys: ["score"] });
    const evaluate = await startBrowser(cluster, browser, options, isControl ? {} : pageHeaders);
    if (!isControl) await preparePage?.(evaluate, cluster);
    await evaluate(
      joinMatch,
      game.issueToken(1, { rules: [{ allow: "increase", keys: ["score"] }] }),
    );
    await evaluate(measureApply, 5000);
    setRules([outageRule]);
    await sleep(OUTAGE_SECONDS * 1000);
    setRules([]);
    const latencyMs = await evaluate(measureApply, 70000);
    return {
      hasPassed: latencyMs < 6000,
      message: `a transaction applied ${latencyMs} ms after an outage of ${OUTAGE_SECONDS} s`,
    };
  });
