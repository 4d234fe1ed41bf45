// The voters are configured by host name, as docs/guides/operations.md instructs. The first of two
// name servers stops answering, so each lookup succeeds after 5 s. The network then drops all TCP packets
// for 3 s. The ledger must run again afterwards. `--control` keeps the first name server running.
// `--restart` restarts one follower instead of dropping packets.
import dns from "node:dns/promises";
import { isControl, log, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { OUTAGE_RULES, setRules } from "../support/firewall.mjs";
import { startNameServers, useHostNames } from "../support/host-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const [firstServer] = await startNameServers(cluster);
  cluster.nodes.forEach((node) => useHostNames(cluster, node.config));
  await cluster.startNodes();
  await sleep(2000);
  firstServer.isSilent = !isControl;
  const startTime = performance.now();
  const { address } = await dns.lookup("ledger-1.example.net");
  log(
    `a lookup returns ${address} after ${Math.round(performance.now() - startTime)} ms;`,
    await cluster.describeNodes(),
  );
  if (process.argv.includes("--restart")) {
    const leader = await cluster.waitForLeader();
    const follower = cluster.voters.find((node) => node !== leader);
    await cluster.stopNode(follower, "SIGTERM");
    cluster.startNode(follower);
    const hasPassed = Boolean(await pollUntil(60000, () => cluster.isReady(follower)));
    return {
      hasPassed,
      message: `${follower.name} ${hasPassed ? "rejoined" : "did not rejoin in 60 s"}: ${await cluster.describeNodes()}`,
    };
  }
  setRules(OUTAGE_RULES);
  await sleep(3000);
  setRules([]);
  const write = await cluster.tryCommand("client", "put", "key", "1", "--timeout", "60s");
  log(write.output);
  const hasPassed = write.exitCode === 0;
  return {
    hasPassed,
    message: `${hasPassed ? "a write committed" : "no write committed in 60 s"} after 3 s of packet loss: ${await cluster.describeNodes()}`,
  };
});
