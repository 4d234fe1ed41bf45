// P5: after three short ledger outages, a firewall forgets the executor's idle connections to the followers,
// and the leader is killed. New connections to all followers work, so the election must revert nothing.
// `--control` omits the outages.
import { isControl, log, pollUntil, runCase, runShell, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";
import { listReverts, startMatch } from "../support/firewall-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  const match = await startMatch(await cluster.connect(), "match", ["counter"], 100);
  for (let count = isControl ? 0 : 3; count > 0; count -= 1) {
    cluster.voters.forEach((node) => node.child.kill("SIGSTOP"));
    await sleep(7000);
    cluster.voters.forEach((node) => node.child.kill("SIGCONT"));
    await sleep(3000);
  }
  await sleep(15000);
  const leader = await cluster.waitForLeader();
  const followers = cluster.voters.filter((node) => node !== leader);
  const filter = followers.map((node) => `dport = :${node.clientPort}`).join(" or ");
  const sourcePorts = runShell(`ss -Htn state established '( ${filter} )'`)
    .split("\n")
    .map((line) => /:(\d+)/.exec(line)[1]);
  setRules([
    `tcp sport { ${sourcePorts} } tcp dport { ${followers.map((node) => node.clientPort)} } drop`,
  ]);
  await sleep(3000);
  log(
    `${sourcePorts.length} idle connections are dropped; killing ${leader.name}:`,
    JSON.stringify(match),
  );
  await cluster.stopNode(leader);
  await pollUntil(20000, () => match.hasEnded);
  await sleep(2000);
  const reverts = await listReverts(followers[0]);
  return {
    hasPassed: reverts.length === 0,
    message: `${match.rolledBackCount} applied transactions were rolled back; reverts: ${JSON.stringify(reverts)}`,
  };
});
