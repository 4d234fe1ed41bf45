// P5, LED-5: all voters freeze for 3.4 s and then run for 250 ms, --count (5) times. A frozen voter's host drops
// packets. The executors never pause, so none may lose its lease. --control freezes the voters once, for the total time.
// Options: --freeze-ms N, --run-ms N, --no-drops.
import { getOption, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { checkLeases } from "../support/voter-freezes.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, bridge: true });
  return checkLeases(cluster, async () => {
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
  });
});
