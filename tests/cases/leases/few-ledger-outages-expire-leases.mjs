// P5, LED-5: all voters freeze for 3.4 s and then run for 250 ms, --count (5) times. A frozen voter's host drops
// packets. The executors never pause, so none may lose its lease. --control freezes the voters once, for the total time.
// Options: --freeze-ms N, --run-ms N, --no-drops.
import { getOption, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, bridge: true });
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
  const [count, freezeMs] = [getOption("count", 5), getOption("freeze-ms", 3400)];
  for (const durationMs of isControl ? [count * freezeMs] : Array(count).fill(freezeMs)) {
    cluster.voters.forEach((voter) => voter.child.kill("SIGSTOP"));
    const removeRule = hasFlag("no-drops")
      ? undefined
      : cluster.bridge.dropPackets(cluster.voters, cluster.executors, "", true);
    await sleep(durationMs);
    removeRule?.();
    cluster.voters.forEach((voter) => voter.child.kill("SIGCONT"));
    await sleep(getOption("run-ms", 250));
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
