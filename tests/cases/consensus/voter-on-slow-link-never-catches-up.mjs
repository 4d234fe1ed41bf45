// A restarted voter that has missed 6 MB of blocks must catch up over a link
// of `--mbit` (5) Mbit/s, on which they need 10 s. The chain is idle meanwhile, and tc drops no packet.
// `--replica` uses a read replica instead. `--control` omits the limit.
import { randomBytes } from "node:crypto";
import { Transaction, getOption, isControl, log, pollUntil, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { describeTraffic, limitDownlink } from "../support/firewall.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, replicaCount: 1, mtu: 1500 });
  await cluster.startNodes();
  const leader = await cluster.waitForLeader();
  const node = process.argv.includes("--replica")
    ? cluster.replicas[0]
    : cluster.voters.find((voter) => voter !== leader);
  if (!isControl) limitDownlink(cluster, node, getOption("mbit", 5));
  const client = await cluster.connect();
  await cluster.stopNode(node);
  for (let round = 0; round < 20; round += 1) {
    await Promise.all(
      Array.from({ length: 5 }, (_, index) =>
        client.write(new Transaction().put(`record/${index}`, randomBytes(60000))),
      ),
    );
  }
  cluster.startNode(node);
  const startTime = performance.now();
  const timer = setInterval(async () => log(await cluster.describeNodes([leader, node])), 15000);
  const isReady = await pollUntil(getOption("timeout-s", 90) * 1000, () => cluster.isReady(node));
  clearInterval(timer);
  log(describeTraffic());
  const duration = ((performance.now() - startTime) / 1000).toFixed(1);
  return {
    hasPassed: isReady,
    message: `${node.name} is ${isReady ? "" : "not "}ready after ${duration} s: ${await cluster.describeNodes([leader, node])}`,
  };
});
