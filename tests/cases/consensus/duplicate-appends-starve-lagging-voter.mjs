// A restarted voter must catch up over a link that is faster than the write load.
// It has missed `--backlog-mb` (40) MB, and receives `--mbit` (20) Mbit/s without loss. Each of `--writers` (7)
// adds 1.2 Mbit/s, so the catch-up needs about 30 s. `--control` omits the limit.
import { randomBytes } from "node:crypto";
import { Transaction, getOption, isControl, log, pollUntil, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { describeTraffic, limitDownlink } from "../support/firewall.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  const value = randomBytes(60000);
  let writtenBytes = 0;
  const writeRecord = async (index) => {
    await client.write(new Transaction().put(`record/${index}`, value));
    writtenBytes += value.length;
  };
  const runWriters = (count, isRunning) =>
    Promise.all(
      Array.from({ length: count }, async (_, index) => {
        while (isRunning()) await writeRecord(index);
      }),
    );
  const leader = await cluster.waitForLeader();
  const node = cluster.voters.find((voter) => voter !== leader);
  await cluster.stopNode(node);
  await runWriters(80, () => writtenBytes < getOption("backlog-mb", 40) * 1e6);
  runWriters(getOption("writers", 7), () => true).catch((error) => log(error.message));
  if (!isControl) limitDownlink(cluster, node, getOption("mbit", 20));
  cluster.startNode(node);
  const startTime = performance.now();
  const timer = setInterval(
    async () =>
      log(
        await cluster.describeNodes([leader, node]),
        `written ${writtenBytes} bytes,`,
        describeTraffic(),
      ),
    10000,
  );
  const isReady = await pollUntil(getOption("timeout-s", 120) * 1000, () => cluster.isReady(node));
  clearInterval(timer);
  log(`written ${writtenBytes} bytes,`, describeTraffic());
  const duration = ((performance.now() - startTime) / 1000).toFixed(1);
  return {
    hasPassed: isReady,
    message: `${node.name} is ${isReady ? "" : "not "}ready after ${duration} s`,
  };
});
