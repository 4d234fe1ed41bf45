// P4: one burst of writes on a leader with a slow, lossless uplink must not halt the chain.
// The leader's connections to its peers share `--mbit` (10) Mbit/s. One burst writes `--records` (40)
// records of 60,000 bytes, which need 7.7 s to reach all four followers. `--control` omits the limit.
// `--tc` limits the link with tc instead of proxies.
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
import { describeTraffic, limitMarkedPackets, setRules } from "../support/firewall.mjs";
import { SharedLink, startSharedProxy } from "../support/proxies.mjs";

const USES_TC = process.argv.includes("--tc");
const TIMEOUT_MS = getOption("timeout-s", 60) * 1000;

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  for (const source of USES_TC ? [] : cluster.voters) {
    source.uplink = new SharedLink();
    for (const target of cluster.voters.filter((node) => node !== source)) {
      const port = await startSharedProxy(target.peerPort, source.uplink);
      replaceInFile(source.config, `"127.0.0.1:${target.peerPort}"`, `"127.0.0.1:${port}"`);
    }
  }
  await cluster.startNodes();
  const client = await cluster.connect();
  const leader = await cluster.waitForLeader();
  const getHeight = async () =>
    Math.max(
      ...(await Promise.all(
        cluster.voters.map(async (node) => (await cluster.getStatus(node))?.height ?? 0),
      )),
    );
  if (!isControl && !USES_TC) leader.uplink.bitsPerSecond = getOption("mbit", 10) * 1e6;
  if (!isControl && USES_TC) {
    setRules([
      `meta skgid ${leader.groupId} tcp dport { ${cluster.voters.map((node) => node.peerPort)} } meta priority set 1:1`,
    ]);
    limitMarkedPackets(getOption("mbit", 10));
  }
  await client.write(new Transaction().put("small", "1"));
  log("a small write commits:", await cluster.describeNodes());
  for (let index = 0; index < getOption("records", 40); index += 1) {
    client.write(new Transaction().put(`record/${index}`, randomBytes(60000))).catch(() => {});
  }
  const [startHeight, startTime] = [await getHeight(), performance.now()];
  const timer = setInterval(async () => log(await cluster.describeNodes()), 10000);
  const hasAdvanced = await pollUntil(
    TIMEOUT_MS,
    async () => (await getHeight()) >= startHeight + 5,
  );
  clearInterval(timer);
  log(await cluster.describeNodes(), describeTraffic());
  const duration = ((performance.now() - startTime) / 1000).toFixed(1);
  if (hasAdvanced)
    return { hasPassed: true, message: `5 blocks committed within ${duration} s of the burst` };
  const blockCount = (await getHeight()) - startHeight;
  log(
    "/readyz of the voters:",
    await Promise.all(cluster.voters.map((node) => cluster.isReady(node))),
  );
  await cluster.stopNode(leader);
  await sleep(5000);
  log("5 s after killing the leader:", await cluster.describeNodes());
  return {
    hasPassed: false,
    message: `${blockCount} blocks committed in ${duration} s, with five connected voters, and ${leader.name} kept the leadership`,
  };
});
