/**
 * P5: a slow link costs only time. The executors commit through one follower. The leader's link has a round trip
 * of `--round-trip-ms` (300), and slows to `--kbit` (2000) for 33 s. No match may revert.
 * With --control the link has no delay.
 */
import { execFileSync, spawn } from "node:child_process";
import { fileURLToPath } from "node:url";
import { getOption, isControl, runCase, runShell, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: getOption("executors", 20), bridge: true });
  const client = cluster.bridge.createClient();
  const leader = await cluster.findLeader(400);
  const [follower, ...otherFollowers] = cluster.voters.filter((node) => node !== leader);
  if (!isControl) {
    const program = `${cluster.directory}/delay-frames`;
    const source = fileURLToPath(new URL("../support/delay-frames.c", import.meta.url));
    execFileSync("cc", ["-O2", source, "-o", program]);
    const devices = [`port${leader.index}`, `out${leader.index}`];
    for (const pair of [devices, devices.toReversed()])
      spawn(program, [...pair, String(getOption("round-trip-ms", 300) / 2)]);
    await sleep(200);
    for (const device of devices) runShell(`ip link set dev ${device} nomaster`);
  }
  const startOn = ({ name }) =>
    startMatches(client, {
      prefix: name,
      count: getOption("count", 2),
      valueBytes: 60000,
      intervalMs: 400,
      options: { executor: name, autoRevoke: false, bufferBytes: Infinity },
    });
  const matches = (await Promise.all(cluster.executors.map(startOn))).flat();
  cluster.bridge.dropPackets(cluster.executors, [leader, ...otherFollowers], "", true);
  await sleep(9000);
  /** Returns the follower's `ActiveOpens`. */
  const countConnections = () =>
    Number(runShell(`grep Tcp: /proc/${follower.namespacePid}/net/snmp | tail -1`).split(" ")[5]);
  const initialCount = countConnections();
  const restoreRate = cluster.bridge.limitRate(leader, "in", getOption("kbit", 2000), 100);
  await sleep(33000);
  restoreRate();
  const connectionCount = countConnections() - initialCount;
  await sleep(3000);
  const { revertedCount, rolledBackCount } = summarizeMatches(matches);
  return {
    hasPassed: revertedCount === 0,
    message: `${revertedCount} of ${matches.length} matches reverted, ${rolledBackCount} transactions rolled back, and the follower opened ${connectionCount} connections`,
  };
});
