// An executor is killed, and `--kills` (4) successive leaders are killed, each 1 s after its election, and restarted.
// The voters lose `--loss` (20) percent of their packets. The records must be writable
// within 15 s in each of five rounds. --control kills no leader.
import { getOption, getTime, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 5, bridge: true });
  const client = cluster.bridge.createClient();
  const durations = [];
  for (const executor of cluster.executors) {
    const { name } = executor;
    await client.delegate(name, { keys: [name], executor: name });
    await sleep(2000);
    const heal = cluster.bridge.dropPackets(
      cluster.voters,
      cluster.voters,
      `numgen random mod 100 < ${getOption("loss", 20)}`,
    );
    await cluster.stopNode(executor);
    const startTime = getTime();
    const ended = waitUntil("the end", 60000, async () => (await client.getDelegation(name)).end, {
      retriesErrors: true,
    })
      .catch(() => {})
      .then(() => getTime() - startTime);
    for (let count = 0; count < (isControl ? 0 : getOption("kills", 4)); count++) {
      const leader = await waitUntil("a leader", 30000, () => cluster.findLeader(), {
        retriesErrors: true,
      });
      await sleep(1000);
      await cluster.stopNode(leader);
      cluster.startNode(leader);
    }
    durations.push(await ended);
    heal();
    await cluster.waitUntilReady(cluster.voters);
    await sleep(3000);
  }
  return {
    hasPassed: Math.max(...durations) <= 15,
    message: `the records were locked for ${durations.map((it) => it.toFixed(1)).join(", ")} s`,
  };
});
