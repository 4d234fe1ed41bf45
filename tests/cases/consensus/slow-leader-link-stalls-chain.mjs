/**
 * P4: the leader's link is slow but loses no packet. Clients write one burst of about 3 MB, which
 * fits the write budget of one block, and an executor is killed. The chain must commit a block every
 * 8 s, and the killed executor's record must be writable within 15 s.
 * Options: --control (no burst), --mbit N, --burst N (records of 60 kB), --bursts N, --seconds N.
 */
import { randomBytes } from "node:crypto";
import {
  Transaction,
  getOption,
  getTime,
  isControl,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLedgerHeight } from "../support/bridge-matches.mjs";

const megabitPerSecond = getOption("mbit", 17);

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: { maxSendBufferBytes: 65536 } });
  const client = cluster.bridge.createClient(0, { timeoutMs: 120000 });
  await client.delegate("victim", { keys: ["victim"] });
  const leader = await cluster.findLeader();
  // The queue is longer than all send buffers together, so it drops nothing.
  cluster.bridge.limitRate(leader, "out", megabitPerSecond * 1000, 5000);
  await sleep(2000);
  // The burst starts just after a block, so that one block has all of it.
  await client.write(new Transaction().put("start", "1"));
  const startBytes = cluster.bridge.getLinkBytes(leader, "out");
  const writeCount = isControl ? 0 : getOption("burst", 50);
  for (let index = 0; index < writeCount; index++) {
    (async () => {
      for (let burst = 0; burst < getOption("bursts", 1); burst++)
        await client.write(new Transaction().put(`burst/${index}`, randomBytes(60000)));
    })().catch(() => {});
  }
  await cluster.stopNode(cluster.executors[0]);
  const startTime = getTime();
  let writableSeconds;
  (async () => {
    while (!(await client.write(new Transaction().put("victim", "free")).catch(() => sleep(200))));
    writableSeconds = getTime() - startTime;
  })();
  let [height, blockTime, maxGapSeconds] = [0, startTime, 0];
  for (; getTime() < startTime + getOption("seconds", 90) && !writableSeconds; await sleep(200)) {
    const nextHeight = await getLedgerHeight(cluster);
    if (nextHeight > height) [height, blockTime] = [nextHeight, getTime()];
    maxGapSeconds = Math.max(maxGapSeconds, getTime() - blockTime);
  }
  const [, dropCount] = /dropped (\d+)/.exec(runShell(`tc -s qdisc show dev out${leader.index}`));
  const sentMegabytes = (cluster.bridge.getLinkBytes(leader, "out") - startBytes) / 1e6;
  return {
    hasPassed: writableSeconds <= 15 && maxGapSeconds <= 8,
    message:
      `${megabitPerSecond} Mbit/s, ${dropCount} packets dropped, leader sent ${sentMegabytes.toFixed(0)} MB; longest time without a block ${maxGapSeconds.toFixed(1)} s; ` +
      `record ${writableSeconds ? `writable after ${writableSeconds.toFixed(1)} s` : "never writable"}; leader ${leader.name} -> ${(await cluster.findLeader())?.name}`,
  };
});
