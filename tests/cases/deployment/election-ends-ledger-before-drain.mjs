// All voters have `stop_timeout` and get SIGTERM, as with `helm uninstall`. The executor gets its own 7 s later, within the 10 s
// that the voters allow. In between, the leader dies. A sync takes 200 ms. The other four must elect one and serve the drain, so that nothing is
// rolled back. `--control` kills a follower instead.
import fs from "node:fs";
import { Transaction, isControl, log, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";

await runCase({ ignoresRejections: true, timeoutMs: 180_000 }, async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  const [executor] = cluster.executors;
  for (const node of cluster.nodes)
    editToml(node.config, (config) => (config.stop_timeout = node === executor ? "20s" : "1h"));
  enableDiskFaults(cluster);
  for (const node of cluster.voters) node.environment.DISK_DELAY_MS = "200";
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"] });
  let appliedCount = 0;
  const play = async () => {
    for (; ; await sleep(50)) {
      await game.apply(new Transaction().add("score", 1));
      appliedCount++;
    }
  };
  play();
  for (const node of cluster.voters) fs.writeFileSync(`${node.faultDirectory}/delay`, "");
  await sleep(2000);

  const leader = await cluster.waitForLeader();
  const victim = isControl ? cluster.voters.find((node) => node !== leader) : leader;
  log("sending SIGTERM to the voters");
  const stops = cluster.voters.map(async (node) =>
    log(node.name, "exit:", await cluster.stopNode(node, "SIGTERM")),
  );
  await sleep(3500);
  await cluster.stopNode(victim);
  await sleep(3500);
  const runningCount = cluster.voters.filter((node) => cluster.isRunning(node)).length;
  const [exitCode] = await cluster.stopNode(executor, "SIGTERM");
  await withTimeout(Promise.all(stops), 30_000);
  client.close();

  await cluster.startNodes(cluster.voters);
  const committedCount = Number(
    (await (await cluster.connect()).read(["score"])).getInteger("score"),
  );
  return {
    hasPassed: exitCode === 0 && committedCount >= appliedCount,
    message: `${runningCount} voters ran at the executor's signal, and it exited with ${exitCode}; the ledger has ${committedCount} of ${appliedCount} applied transactions`,
  };
});
