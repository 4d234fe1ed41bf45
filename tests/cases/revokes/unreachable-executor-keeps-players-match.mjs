// No client reaches the executor, and the match has only a player's handle. Its records must be writable,
// or served by another executor, within 15 s. --control keeps the owner's handle open. Option: --reassign.
import {
  Transaction,
  getTime,
  hasFlag,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const [executor] = cluster.executors;
  const owner = cluster.bridge.createClient(0);
  const game = await owner.delegate("game", {
    keys: ["unit"],
    executor: executor.name,
    reassign: hasFlag("reassign"),
  });
  const { number } = game;
  const player = await cluster.bridge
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
  if (!isControl) game.close();
  await sleep(2000);
  cluster.bridge.dropPackets([executor], cluster.bridge.clientHosts, "", true);
  const startTime = getTime();
  const end = await waitUntil(
    "the end",
    60000,
    async () => (await owner.getDelegation(number)).end,
    { retriesErrors: true },
  ).catch(() => undefined);
  const seconds = getTime() - startTime;
  const write = await owner.write(new Transaction().put("unit", "3")).then(
    () => "committed",
    (error) => error.code,
  );
  return {
    hasPassed: seconds <= 15,
    message: `after ${seconds.toFixed(1)} s the end is ${end?.reason ?? "none"}, a direct write is ${write}, and the player is ${player.connectionState}`,
  };
});
