// The owner has turned `autoRevoke` off, and no client reaches the executor for 15 s. The match must stay active,
// although a player's handle has the default. --control turns it off on the player's handle too.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const owner = cluster.bridge.createClient(0);
  const game = await owner.delegate("game", { keys: ["unit"], autoRevoke: false });
  const token = game.issueToken(1, { rules: [{ allow: "put", keys: ["unit"] }] });
  const player = await cluster.bridge
    .createClient(1, { key: undefined })
    .join(token, isControl ? { autoRevoke: false } : {});
  await player.apply(new Transaction().put("unit", "1"));
  cluster.bridge.dropPackets(cluster.executors, cluster.bridge.clientHosts, "", true);
  await sleep(15000);
  const { end } = await owner.getDelegation(game.number);
  return { hasPassed: !end, message: `after 15 s the end is ${end?.reason ?? "none"}` };
});
