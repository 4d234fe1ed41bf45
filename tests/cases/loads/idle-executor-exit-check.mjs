// P5: an idle executor gets SIGTERM during a ledger outage. No delegation may then be placed on its lease and revert.
// --control stops it before the outage.
import { isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  const [idle] = cluster.executors;
  if (isControl) await cluster.stopNode(idle, "SIGTERM");
  const outage = Promise.all(cluster.voters.map((node) => cluster.pauseNode(node, 15000)));
  await sleep(1000);
  if (!isControl)
    console.log("exit status:", await withTimeout(cluster.stopNode(idle, "SIGTERM"), 13000));
  await outage;
  await sleep(1500);
  const results = await Promise.all(
    Array.from({ length: 20 }, async (_, index) => {
      await sleep(index * 150);
      const startTime = Date.now();
      const owner = await cluster.connect();
      const result = await owner.delegate(`match/${index}`, { keys: [`key/${index}`] }).then(
        () => "opened",
        (error) => error.code,
      );
      return {
        result,
        ms: Date.now() - startTime,
        predecessor: (await client.getDelegation(`match/${index}`)).predecessor,
      };
    }),
  );
  const revertedCount = results.filter((it) => it.predecessor || it.result !== "opened").length;
  return {
    hasPassed: revertedCount === 0,
    message: `${revertedCount} of 20 new matches reverted; results ${[...new Set(results.map((it) => it.result))]}; slowest delegate ${Math.max(...results.map((it) => it.ms))} ms`,
  };
});
