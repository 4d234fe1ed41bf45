/**
 * P5: a slow link to the ledger costs only time, down to about 64 kbit/s. Each executor's link to the voters
 * slows to `--kbit` (70) with a queue of `--queue-ms` (1000), while its match writes `--bytes` (30000) per second.
 * Its link to the client stays fast. Each executor is an independent trial. --control has a link of 1 Mbit/s.
 */
import { getOption, getTime, isControl, runCase, runShell, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: getOption("executors", 10), bridge: true });
  const client = cluster.bridge.createClient();
  const startMatch = ({ name }) =>
    startMatches(client, {
      prefix: name,
      count: 1,
      valueBytes: getOption("bytes", 30000),
      intervalMs: 1000,
      options: { executor: name, autoRevoke: false, bufferBytes: Infinity },
    });
  const matches = (await Promise.all(cluster.executors.map(startMatch))).flat();
  await sleep(3000);
  const kbitPerSecond = isControl ? 1000 : getOption("kbit", 70);
  const limitBytes = Math.round((kbitPerSecond * getOption("queue-ms", 1000)) / 8);
  const startTime = getTime();
  for (const { index } of cluster.executors) {
    const device = `dev out${index}`;
    runShell(`tc qdisc add ${device} root handle 1: htb default 1
    tc class add ${device} parent 1: classid 1:1 htb rate 10gbit quantum 1500
    tc class add ${device} parent 1: classid 1:2 htb rate ${kbitPerSecond}kbit burst 3200 quantum 1500
    tc qdisc add ${device} parent 1:2 bfifo limit ${limitBytes}
    for ip in ${cluster.voters.map((voter) => voter.ip).join(" ")}; do
      tc filter add ${device} parent 1: protocol ip u32 match ip dst $ip/32 flowid 1:2
    done`);
    await sleep(100);
  }
  await sleep(getOption("seconds", 25) * 1000);
  const ends = matches.flatMap((match) => match.ends);
  for (const { executor, reason, time } of ends)
    console.log(`${executor}: ${reason} after ${(time - startTime).toFixed(1)} s`);
  return {
    hasPassed: ends.length === 0,
    message: `${ends.length} matches ended; ${summarizeMatches(matches).text}`,
  };
});
