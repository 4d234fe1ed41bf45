/**
 * P6: the link into one executor constantly drops packets above --mtu bytes. Its pings are answered, so
 * it may remove its healthy partner, and then loses its lease. Each region is an independent trial.
 * With --control the link drops every packet.
 */
import { getOption, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

const regions = Array.from({ length: 12 }, (_, index) => `region-${index}`);

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: regions.length * 3, regions, bridge: true });
  const faultyExecutors = cluster.executors.slice(0, regions.length);
  const startOn = async ({ name }) => {
    const matches = await startMatches(cluster.bridge.createClient(), {
      prefix: name,
      count: 3,
      valueBytes: getOption("bytes", 500),
      intervalMs: 150,
      options: { executor: name, standby: true, autoResume: true },
    });
    return matches.map((match) => Object.assign(match, { firstPrimary: name }));
  };
  const matches = (await Promise.all(cluster.executors.map(startOn))).flat();
  await sleep(2000);
  const condition = isControl ? "" : `ip length > ${getOption("mtu", 576)}`;
  const healers = [];
  for (const executor of faultyExecutors) {
    healers.push(
      cluster.bridge.dropPackets(
        [...cluster.nodes, cluster.bridge.clientHosts[0]],
        [executor],
        condition,
      ),
    );
    await sleep(130);
  }
  await sleep(40000);
  healers.forEach((heal) => heal());
  await sleep(4000);
  const reverted = matches.filter((match) => match.ends[0]?.isReverted);
  for (const { number, firstPrimary, ends, rolledBackCount } of reverted)
    console.log(
      `delegation ${number} of ${firstPrimary}: ${ends[0].reason} on ${ends[0].executor}, ${rolledBackCount} rolled back`,
    );
  return {
    hasPassed: reverted.length === 0,
    message: `${reverted.length} delegations that had an attached standby reverted; in all, ${summarizeMatches(matches).text}`,
  };
});
