// A client that cannot reach the leader submits through another voter (SDK-18). One link between two sites fails, so
// the clients and the voter of their site lose the leader. The three other voters reach everyone, and blocks commit.
// Each of 20 commands chooses its relay at random, and every one must complete.
// With --control only the clients lose the leader.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";

const COMMAND_COUNT = 20;

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes(cluster.voters);
  const leader = await cluster.waitForLeader();
  const localVoter = cluster.voters[(cluster.voters.indexOf(leader) + 1) % cluster.voters.length];
  const rules = [`tcp dport ${leader.clientPort} drop`];
  if (!isControl) {
    for (const [source, target] of [
      [leader, localVoter],
      [localVoter, leader],
    ]) {
      rules.push(`meta skgid ${source.groupId} tcp dport ${target.peerPort} drop`);
      rules.push(`meta skgid ${source.groupId} udp dport ${target.peerPort} drop`);
    }
  }
  setRules(rules);
  await sleep(5000);

  const startHeight = (await cluster.getStatus(leader)).height;
  const results = await Promise.all(
    Array.from({ length: COMMAND_COUNT }, (_, index) =>
      cluster.tryCommand("client", "put", `key/${index}`, "1"),
    ),
  );
  const { role, height } = await cluster.getStatus(leader);
  if (role !== "leader") throw new Error("the leader has changed");
  const failures = results.filter(({ exitCode }) => exitCode !== 0);
  return {
    hasPassed: failures.length === 0,
    message: `${failures.length} of ${COMMAND_COUNT} writes fail while ${height - startHeight} blocks commit. ${failures[0]?.output ?? ""}`,
  };
});
