// Two voters are down, as after the loss of a zone. A third has `stop_timeout` and gets SIGTERM, as in a rollout, so it keeps
// serving. Its link then fails for 5 s. It must not exit, because it could not rejoin before one of the other two returns.
// If it does, it is started again, as by an orchestrator. `--control` cuts the link without the SIGTERM.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";

await runCase({ timeoutMs: 180_000 }, async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  for (const node of cluster.voters)
    editToml(node.config, (config) => (config.stop_timeout = "1h"));
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  await client.write(new Transaction().put("key", "first"));
  const leader = await cluster.waitForLeader();
  const [voter, , ...lostVoters] = cluster.voters.filter((node) => node !== leader);
  for (const node of lostVoters) await cluster.stopNode(node);
  if (!isControl) cluster.signalNode(voter, "SIGTERM");
  await sleep(6000);
  await client.write(new Transaction().put("key", "second"));

  setRules([
    `meta skgid ${voter.groupId} drop`,
    `tcp dport { ${voter.clientPort}, ${voter.peerPort} } drop`,
  ]);
  await sleep(5000);
  setRules([]);
  await sleep(2000);
  const hasExited = !cluster.isRunning(voter);
  if (hasExited) cluster.startNode(voter);
  const result = await settle(client.write(new Transaction().put("key", "third")), 40_000);
  return {
    hasPassed: "value" in result,
    message: `the voter ${hasExited ? "exited" : "kept running"}; ${await cluster.describeNodes()}; a write: ${describeResult(result)}`,
  };
});
