/**
 * P4: the ledger runs while three agreeing voters are connected. Only the leader's link is
 * impaired: it drops full-size packets, as after an MTU mismatch. Its heartbeats still arrive and its
 * blocks do not. An executor is then killed, and its records must be writable within 15 s.
 * Options: --control (the leader's link drops every packet), --loss PERCENT (random loss instead),
 * --matches N, --bytes N, --seconds N.
 */
import {
  Transaction,
  getOption,
  getTime,
  hasFlag,
  isControl,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLedgerHeight, startMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const client = cluster.bridge.createClient();
  const [victim, survivor] = cluster.executors;
  await client.delegate("victim", { keys: ["victim"], executor: victim.name });
  await startMatches(client, {
    count: getOption("matches", 20),
    valueBytes: getOption("bytes", 500),
    intervalMs: 400,
    options: { executor: survivor.name },
  });
  await sleep(2000);
  const leader = await cluster.findLeader();
  if (isControl) cluster.bridge.dropPackets([leader], cluster.nodes);
  else if (hasFlag("loss"))
    cluster.bridge.dropPackets(
      [leader],
      cluster.nodes,
      `numgen random mod 100 < ${getOption("loss", 0)}`,
      true,
    );
  else cluster.bridge.dropPackets([leader], cluster.nodes, "ip length > 1400");
  await cluster.stopNode(victim);
  const startTime = getTime();
  let writableSeconds;
  (async () => {
    while (!(await client.write(new Transaction().put("victim", "free")).catch(() => sleep(200))));
    writableSeconds = getTime() - startTime;
  })();
  let [height, blockTime, maxGapSeconds] = [0, startTime, 0];
  for (; getTime() < startTime + getOption("seconds", 60) && !writableSeconds; await sleep(200)) {
    const nextHeight = await getLedgerHeight(cluster);
    if (nextHeight > height) [height, blockTime] = [nextHeight, getTime()];
    maxGapSeconds = Math.max(maxGapSeconds, getTime() - blockTime);
  }
  const getReadiness = (node) =>
    fetch(`${node.http}/readyz`, { signal: AbortSignal.timeout(6000) }).then(
      (response) => response.status,
      () => "timeout",
    );
  return {
    hasPassed: writableSeconds <= 15 && maxGapSeconds <= 8,
    message:
      `longest time without a block ${maxGapSeconds.toFixed(1)} s; the killed executor's record was ${writableSeconds ? `writable after ${writableSeconds.toFixed(1)} s` : "never writable"}; ` +
      `leader ${leader.name} -> ${(await cluster.findLeader())?.name}; /readyz ${await Promise.all(cluster.voters.map(getReadiness))}`,
  };
});
