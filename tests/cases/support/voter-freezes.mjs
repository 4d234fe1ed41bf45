/** Freezes all voters repeatedly, and requires that no match reverts. */
import { getOption, getTime, isControl, sleep } from "./case.mjs";
import { Cluster } from "./cluster.mjs";
import { startMatches, summarizeMatches } from "./bridge-matches.mjs";

const DURATION_SECONDS = 65;

/** Starts a match on each executor, calls `injectFaults`, and returns the verdict. */
export async function checkLeases(cluster, injectFaults) {
  const client = cluster.bridge.createClient();
  const matchLists = await Promise.all(
    cluster.executors.map(({ name }) =>
      startMatches(client, {
        prefix: name,
        count: 1,
        valueBytes: 100,
        options: { executor: name, autoRevoke: false },
      }),
    ),
  );
  const matches = matchLists.flat();
  await sleep(2000);
  await injectFaults();
  await sleep(8000);
  const infos = await Promise.all(matches.map((match) => client.getDelegation(match.number)));
  const blockCounts = infos.flatMap((info) =>
    info.end ? info.end.height - info.committedHeight : [],
  );
  return {
    hasPassed: blockCounts.length === 0,
    message: `${summarizeMatches(matches).text}; blocks from the last checkpoint to each revert: [${blockCounts}]`,
  };
}

export async function freezeVoters({ blocksUdp }) {
  const cluster = await Cluster.start({ executorCount: 6, bridge: true });
  if (blocksUdp)
    cluster.bridge.dropPackets(cluster.voters, cluster.executors, "meta l4proto udp", true);
  return checkLeases(cluster, async () => {
    const getFreezeMs = () =>
      isControl
        ? DURATION_SECONDS * 1000
        : getOption("freeze-ms", 2000) * (0.8 + 0.4 * Math.random());
    for (const deadline = getTime() + DURATION_SECONDS; getTime() < deadline;) {
      cluster.voters.forEach((voter) => voter.child.kill("SIGSTOP"));
      const heal = cluster.bridge.dropPackets(cluster.voters, cluster.executors, "", true);
      await sleep(getFreezeMs());
      heal();
      cluster.voters.forEach((voter) => voter.child.kill("SIGCONT"));
      await sleep(getOption("run-ms", 300));
    }
  });
}
