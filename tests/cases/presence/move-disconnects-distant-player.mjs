// PRS-2: a holder that follows a move stays connected.
// 1. A healthy cluster has TLS. Every packet of a player takes 300 ms in each direction, and none is lost.
// 2. The player joins a match that has a nearby opponent, and applies a transaction five times a second.
// 3. The match's executor is drained, so the match moves, and the player follows it.
// 4. The owner must see no disconnect.
// --delay-ms sets another delay. --control uses 100 ms.
import {
  Transaction,
  getOption,
  getTime,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { createDistantLink } from "../support/distant-clients.mjs";
import { recordDisconnects } from "../support/presence.mjs";
import { createTlsCluster } from "../support/tls.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await createTlsCluster({ executorCount: 2 });
  await cluster.startNodes();
  const owner = await cluster.connect();
  const game = await owner.delegate("match", { keys: ["score"] });
  const delayMs = isControl ? 100 : getOption("delay-ms", 300);
  const link = await createDistantLink(cluster, delayMs);
  const client = await cluster.connect({ ...link, key: undefined });
  const player = await client.join(game.issueToken(1, { keys: ["score"], operations: ["add"] }));
  setInterval(() => player.apply(new Transaction().add("score", 1)), 200);
  // While it hears no other player, an executor waits longer.
  await (await cluster.connect({ key: undefined })).join(game.issueToken(2, { maySend: true }));
  await sleep(3000);
  const disconnects = recordDisconnects(game);
  const { number } = game;
  const { executor } = await owner.getDelegation(number);
  const startTime = getTime();
  cluster.stopNode(executor, "SIGTERM");
  await waitUntil("the player follows", 30_000, () => player.state.delegation > number);
  const seconds = (getTime() - startTime).toFixed(1);
  return {
    hasPassed: disconnects.length === 0,
    message: `with a delay of ${delayMs} ms each way, the player followed after ${seconds} s, and the owner saw ${disconnects.length} disconnects`,
  };
});
