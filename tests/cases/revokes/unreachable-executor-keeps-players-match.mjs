// No client reaches the executor, and the match has only a player's handle. Its records must be writable,
// or served by another executor, within 15 s. --control keeps the owner's handle open. Option: --reassign.
import {
  Cluster,
  getTime,
  hasFlag,
  reportVerdict,
  sleep,
  Transaction,
  waitUntil,
} from "../support/bridge-cluster.mjs";

const cluster = await Cluster.start({ executorCount: 2 });
const [executor] = cluster.executors;
const owner = cluster.createClient(0);
const game = await owner.delegate("game", {
  keys: ["unit"],
  executor: executor.name,
  reassign: hasFlag("reassign"),
});
const { number } = game;
const player = await cluster
  .createClient(1, { key: undefined })
  .join(game.issueToken(1, { rules: [{ allow: "put", keys: ["unit"] }] }));
await player.apply(new Transaction().put("unit", "1"));
setInterval(
  () =>
    player
      .apply(new Transaction().put("unit", "2"))
      .then((it) => it.committed)
      .catch(() => {}),
  500,
);
if (!hasFlag("control")) game.close();
await sleep(2000);
cluster.dropPackets([executor], cluster.clientHosts, "", true);
const startTime = getTime();
const end = await waitUntil(
  "the end",
  60000,
  async () => (await owner.getDelegation(number)).end,
).catch(() => undefined);
const seconds = getTime() - startTime;
const write = await owner.write(new Transaction().put("unit", "3")).then(
  () => "committed",
  (error) => error.code,
);
reportVerdict(
  seconds <= 15,
  `after ${seconds.toFixed(1)} s the end is ${end?.reason ?? "none"}, a direct write is ${write}, and the player is ${player.connectionState}`,
);
