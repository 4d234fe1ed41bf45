// P5, LED-5: all voters freeze for about 2 s and then run for 300 ms, for 65 s. A frozen voter's host
// drops packets, and a running one drops none. The executors never pause, so none may lose its lease.
// --control freezes the voters once, for the same time. Options: --freeze-ms N, --run-ms N.
import { getOption, getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

const DURATION_SECONDS = 65;

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 6, bridge: true });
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
  await sleep(8000);
  const infos = await Promise.all(matches.map((match) => client.getDelegation(match.number)));
  const blockCounts = infos.flatMap((info) =>
    info.end ? info.end.height - info.committedHeight : [],
  );
  return {
    hasPassed: blockCounts.length === 0,
    message: `${summarizeMatches(matches).text}; blocks from the last checkpoint to each revert: [${blockCounts}]`,
  };
});
