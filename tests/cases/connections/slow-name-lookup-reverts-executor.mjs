// P5: only the executor names the voters by host name. The first of its two name servers stops
// answering, so each lookup succeeds after 5 s. The voters restart one at a time, each when `status` calls it
// safe. The executor must keep its lease. `--control` keeps the first name server running.
// With `--outage` a lookup takes only 1.5 s, which is within CONNECT_TIMEOUT, and all voters restart together.
import { isControl, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import {
  describeMatch,
  finishAndCheck,
  startMatch,
  startNameServers,
  useHostNames,
} from "../support/host-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const [firstServer] = await startNameServers(cluster);
  useHostNames(cluster, cluster.executors[0].config);
  await cluster.startNodes();
  const client = await cluster.connect();
  const match = await startMatch(client, "match");
  await sleep(2000);
  const hasOutage = process.argv.includes("--outage");
  if (!isControl) Object.assign(firstServer, hasOutage ? { delayMs: 1500 } : { isSilent: true });
  if (hasOutage) {
    await Promise.all(cluster.voters.map((voter) => cluster.stopNode(voter)));
    await cluster.startNodes(cluster.voters);
    await sleep(25000);
  }
  for (const voter of hasOutage ? [] : cluster.voters) {
    const safety = await cluster.tryCommand("admin", "status", "--wait-until-safe", voter.name);
    if (safety.exitCode !== 0) throw new Error(safety.output);
    await cluster.stopNode(voter, "SIGTERM");
    await cluster.startNodes([voter]);
    log(`restarted ${voter.name}:`, describeMatch(match));
    await sleep(7000);
  }
  await sleep(5000);
  const isReady = await cluster.isReady(cluster.executors[0]);
  return {
    hasPassed: await finishAndCheck(client, match),
    message: `the executor is ${isReady ? "ready" : "not ready"}: ${describeMatch(match)}`,
  };
});
