// The owner has turned `autoRevoke` off, and no client reaches the executor for 15 s. The match must stay active,
// although a player's handle has the default. --control turns it off on the player's handle too.
import { Cluster, hasFlag, reportVerdict, sleep, Transaction } from "../support/bridge-cluster.mjs";

const cluster = await Cluster.start({ executorCount: 1 });
const owner = cluster.createClient(0);
const game = await owner.delegate("game", { keys: ["unit"], autoRevoke: false });
const token = game.issueToken(1, { rules: [{ allow: "put", keys: ["unit"] }] });
const player = await cluster
  .createClient(1, { key: undefined })
  .join(token, hasFlag("control") ? { autoRevoke: false } : {});
await player.apply(new Transaction().put("unit", "1"));
cluster.dropPackets(cluster.executors, cluster.clientHosts, "", true);
await sleep(15000);
const { end } = await owner.getDelegation(game.number);
reportVerdict(!end, `after 15 s the end is ${end?.reason ?? "none"}`);
