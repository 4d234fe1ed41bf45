// A player's page in Chromium also watches and reads the ledger. One follower has been down for 250 s when the
// match's primary is killed. The player must see a pause of under a second. It takes 4.5 minutes, because Chromium
// remembers successful connections for up to 4. `--control` keeps the follower running.
import { joinMatch, measureApply, separateHosts, startBrowser } from "../support/browser.mjs";
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 2, mtu: 1500 });
  separateHosts(cluster);
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"], standby: true });
  const evaluate = await startBrowser(cluster, "chromium");
  await evaluate(
    joinMatch,
    game.issueToken(1, { rules: [{ allow: "increase", keys: ["score"] }] }),
  );
  await evaluate(() => {
    (async () => {
      for await (const block of client.watch({ prefix: "wallet/" })) globalThis.lastBlock = block;
    })();
    setInterval(() => client.read(["wallet/ann"]), 1000);
  });
  const leader = await cluster.waitForLeader();
  if (!isControl) await cluster.stopNode(cluster.voters.find((node) => node !== leader));
  await sleep(250000);
  await waitUntil("a standby", 20000, () => game.standby);
  await cluster.stopNode(cluster.executors.find((node) => node.name !== game.standby));
  const latencyMs = await evaluate(measureApply, 60000);
  return {
    hasPassed: latencyMs < 1000,
    message: `the failover paused the player for ${latencyMs} ms`,
  };
});
