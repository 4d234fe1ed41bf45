// P6 and REC-9: with an attached standby, the failure of one executor rolls nothing back, and a client's bad link costs only time.
// 1. A match has a standby. Its client's packets take 250 ms each way to every node, and 5% are lost.
// 2. The client applies ten transactions a second. After a retransmission, the healthy primary hands the match over.
// 3. The only failure: the standby is killed once it has requested its promotion or a switch, while the ledger shows it as attached.
// 4. Every applied transaction must commit.
// With --control, the link has neither delay nor loss, and the standby is killed after 10 s.
import {
  Transaction,
  isControl,
  log,
  pollUntil,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startShaper } from "../support/shaper.mjs";

await runCase({ ignoresRejections: true, timeoutMs: 170_000 }, async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const shapeLinks = await startShaper(cluster);
  const auditor = cluster.bridge.createClient(1);
  const options = { keys: ["score"], standby: true, checkpointIntervalMs: 10_000 };
  const game = await cluster.bridge.createClient(0).delegate("match", options);
  const { number } = game;
  await waitUntil("the standby is attached", 30_000, () => game.standby);
  const standby = cluster.getNode(game.standby);
  const commits = [];
  const timer = setInterval(async () => {
    commits.push((await game.apply(new Transaction().add("score", 1))).committed);
  }, 100);
  await sleep(1000);
  if (!isControl)
    shapeLinks([cluster.bridge.clientHosts[0]], cluster.nodes, { delayMs: 250, lossPercent: 5 });
  const hasRequested = await pollUntil(
    isControl ? 10_000 : 90_000,
    () => cluster.searchLogs(/requesting promotion|switching it/, cluster.executors).length > 0,
    { intervalMs: 5 },
  );
  // A standby requests a switch in its next period of 25 ms.
  await sleep(cluster.searchLogs(/switching it/, cluster.executors).length > 0 ? 40 : 5);
  await cluster.stopNode(standby);
  clearInterval(timer);
  const { executor, standby: attached } = await auditor.getDelegation(number);
  log(
    `handover: ${Boolean(hasRequested)}; after the kill of ${standby.name}, the primary is ${executor} and the standby ${attached}`,
  );
  if (executor === standby.name) throw new Error("the promotion committed before the kill");
  const results = await Promise.all(commits.map((commit) => settle(commit, 45_000)));
  const lostCount = results.filter((result) => !("value" in result)).length;
  const { end } = await auditor.getDelegation(number);
  return {
    hasPassed: lostCount === 0 && !end?.isReverted,
    message: `the match ${end?.isReverted ? "reverted" : "continued"}, and ${lostCount} of ${results.length} applied transactions did not commit`,
  };
});
