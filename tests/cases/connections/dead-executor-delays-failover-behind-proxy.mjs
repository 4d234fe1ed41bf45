// A page in Firefox reaches all nodes through one host, so the browser's delay after a failed WebSocket may also apply to
// the standby's. Its next transaction must apply within 2.5 s of the primary's kill, three times in a row.
// Trigger: the proxy. With --control the page connects directly.
import { joinMatch, measureApply, separateHosts, startBrowser } from "../support/browser.mjs";
import { isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { PROXY_URL, routeExecutors, startNginx } from "../support/nginx.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 5, mtu: 1500 });
  separateHosts(cluster);
  await startNginx(cluster, routeExecutors(cluster));
  await cluster.startNodes();
  const owner = await cluster.connect();
  const game = await owner.delegate("match", { keys: ["score"], standby: true });
  const evaluate = await startBrowser(
    cluster,
    "firefox",
    isControl ? {} : { ledgerUrls: [PROXY_URL] },
  );
  await evaluate(
    joinMatch,
    game.issueToken(1, { rules: [{ allow: "increase", keys: ["score"] }] }),
  );
  const latenciesMs = [];
  for (let count = 0; count < 3; count++) {
    await waitUntil("a standby", 30_000, () => evaluate(() => globalThis.match.standby));
    await cluster.stopNode((await owner.getDelegation(game.number)).executor);
    latenciesMs.push(await evaluate(measureApply, 20_000));
  }
  return {
    hasPassed: Math.max(...latenciesMs) < 2500,
    message: `transactions applied ${latenciesMs.join(", ")} ms after the kills`,
  };
});
