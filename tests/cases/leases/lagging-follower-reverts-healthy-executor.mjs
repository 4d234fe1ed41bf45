// P5: an executor that is cut from the leader, and reaches three current followers, must keep its lease
// when the fourth, which supplies its feed, falls behind. That follower receives 12.2 Mbit/s without loss,
// and direct writes fill the blocks with 12.5 and later 22 Mbit/s, at which it publishes a block every 0.7 s.
// `--control` slows another follower. With `--early-heal`, the executor reaches all four followers before
// the load starts; it then stays with the slow one in about half of the runs.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  isControl,
  log,
  pollUntil,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";
import { listReverts, startMatch } from "../support/firewall-matches.mjs";

const HEALS_EARLY = process.argv.includes("--early-heal");

async function runAttempt(isControl) {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  const client = await cluster.connect();
  const leader = await cluster.waitForLeader();
  const [source, ...others] = cluster.voters.filter((node) => node !== leader);
  const slowNode = isControl ? others[0] : source;
  const match = await startMatch(client, "match", ["counter"], 100);
  const cutExecutor = (nodes) =>
    setRules([
      `meta skgid ${cluster.executors[0].groupId} th dport { ${nodes.map((node) => node.clientPort)} } drop`,
      `udp sport { ${nodes.map((node) => node.clientPort)} } drop`,
      `tcp dport ${slowNode.peerPort} meta priority set 1:1`,
    ]);
  const waitForLag = (blockCount) =>
    pollUntil(
      30000,
      async () =>
        (await cluster.getStatus(leader)).height - (await cluster.getStatus(slowNode)).height >=
        blockCount,
    );
  limitMarkedPackets(12.2);
  // The cut from `others` only decides which follower supplies the feed.
  cutExecutor([leader, ...others]);
  await sleep(1500);
  if (HEALS_EARLY) cutExecutor([leader]);
  const value = randomBytes(60000);
  const startWriters = (first, end) => {
    for (let index = first; index < end; index += 1) {
      (async () => {
        while (!match.hasEnded) await client.write(new Transaction().put(`record/${index}`, value));
      })().catch(() => {});
    }
  };
  startWriters(0, 10);
  await waitForLag(3);
  cutExecutor([leader]);
  await sleep(5000);
  log(
    "the executor has reached all four followers for 5 s:",
    JSON.stringify(match),
    await cluster.describeNodes([leader, source, ...others]),
  );
  startWriters(10, 18);
  const timer = setInterval(
    async () => log(JSON.stringify(match), await cluster.describeNodes([leader, slowNode])),
    5000,
  );
  await pollUntil(24000, () => match.hasEnded);
  clearInterval(timer);
  await sleep(1500);
  const reverts = await listReverts(leader);
  const { rolledBackCount } = match;
  match.hasEnded = true;
  client.close();
  await Promise.all(cluster.nodes.map((node) => cluster.stopNode(node)));
  runShell("nft flush ruleset; tc qdisc del dev lo root");
  return {
    hasPassed: reverts.length === 0,
    message: `reverts: ${JSON.stringify(reverts)}; ${rolledBackCount} applied transactions were rolled back`,
  };
}

// One pause of 800 ms between two blocks of the feed makes the executor leave that follower, so the case repeats.
await runCase(async () => {
  let result = await runAttempt(isControl);
  for (let attemptCount = 1; attemptCount < 4 && result.hasPassed; attemptCount += 1)
    result = await runAttempt(isControl);
  return result;
});
