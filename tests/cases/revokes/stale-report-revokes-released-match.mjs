// SDK-8 and REC-10: closing a handle leaves the delegation active, and a report itself ends nothing.
// 1. A player's path to the executor drops everything for 6 s, so it reports the executor. The owner keeps playing.
// 2. The path returns. The player reconnects, and applies a transaction.
// 3. Both close their handles. Every path works from step 2 on.
// 4. 8 s later, the delegation must still be active.
// --control waits 14 s before step 3, which exceeds the report's lifetime.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const owner = await cluster.connect();
  const game = await owner.delegate("match", { keys: ["score"] });
  const network = await createNetwork(cluster.profilePath);
  const player = await cluster
    .createClient({ key: undefined, createSocket: network.createSocket })
    .join(game.issueToken(1, { keys: ["score"], operations: ["add"] }));
  network.executor.setPartitioned(true);
  await sleep(6000);
  network.executor.setPartitioned(false);
  await (
    await player.apply(new Transaction().add("score", 1))
  ).committed;
  if (isControl) await sleep(14_000);
  for (const handle of [player, game]) handle.close();
  await Promise.all([player.closed, game.closed]);
  await sleep(8000);
  const { end } = await owner.getDelegation(game.number);
  return {
    hasPassed: !end,
    message: `8 s after both handles closed, the delegation ${end ? `has ended as ${end.reason}` : "is active"}`,
  };
});
