// P5: an executor that reaches followers which are connected to the leader is healthy, and a slow link
// costs only time. It is cut from the leader, and each follower sends to the leader at `--mbit` (1) Mbit/s,
// without loss. One match then writes 420 KB once, and another adds to a counter 10 times a second.
// `--control` omits the cut, and puts the same limit on the executor's own link to the leader too.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  getOption,
  isControl,
  log,
  pollUntil,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster, replaceInFile } from "../support/cluster.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";
import { SharedLink, startSharedProxy } from "../support/proxies.mjs";
import { listReverts, startMatch } from "../support/firewall-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const links = [];
  for (const source of cluster.voters) {
    for (const target of cluster.voters.filter((node) => node !== source)) {
      links.push({ target, link: new SharedLink() });
      const port = await startSharedProxy(target.peerPort, links.at(-1).link);
      replaceInFile(source.config, `"127.0.0.1:${target.peerPort}"`, `"127.0.0.1:${port}"`);
    }
  }
  await cluster.startNodes();
  const client = await cluster.connect();
  const leader = await cluster.waitForLeader();
  const smallMatch = await startMatch(client, "small", ["counter"], 100);
  const keys = Array.from({ length: 7 }, (_, index) => `map/${index}`);
  const largeMatch = await client.delegate("large", { keys, autoRevoke: false });
  const writeLargeMatch = async () =>
    (
      await largeMatch.apply(
        keys.reduce(
          (transaction, key) => transaction.put(key, randomBytes(60000)),
          new Transaction(),
        ),
      )
    ).committed;
  const executorAction = isControl ? "meta priority set 1:1" : "drop";
  setRules([
    `meta skgid ${cluster.executors[0].groupId} th dport ${leader.clientPort} ${executorAction}`,
    `udp sport ${leader.clientPort} ${executorAction}`,
  ]);
  await sleep(3000);
  for (let count = 0; count < 3; count += 1) await writeLargeMatch();
  const megabitsPerSecond = getOption("mbit", 1);
  limitMarkedPackets(megabitsPerSecond);
  links
    .filter(({ target }) => target === leader)
    .forEach(({ link }) => (link.bitsPerSecond = megabitsPerSecond * 1e6));
  await sleep(5000);
  log("before the large write:", JSON.stringify(smallMatch));
  let outcome = "pending";
  writeLargeMatch().then(
    () => (outcome = "committed"),
    (error) => (outcome = error.code),
  );
  await pollUntil(60000, () => outcome !== "pending");
  await sleep(3000);
  log(JSON.stringify(smallMatch), await cluster.describeNodes());
  const reverts = await listReverts(leader);
  const message = `the large write is ${outcome}, and ${smallMatch.rolledBackCount} applied transactions of the other match were rolled back; reverts: ${JSON.stringify(reverts)}`;
  return { hasPassed: reverts.length === 0 && outcome === "committed", message };
});
