// standby.md and STB-4: executors need a round trip below 2 s, and a missing standby is added.
// 1. Every packet between two healthy executors takes 700 ms, and none is lost. All other links have no delay.
// 2. A match asks for a standby, which must attach within 40 s.
// 3. For 30 s of transactions, the two must keep their roles.
// --delay-ms sets another delay. --control uses 300 ms.
import { Transaction, getOption, isControl, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startShaper } from "../support/shaper.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const delayMs = isControl ? 300 : getOption("delay-ms", 700);
  const shapeLinks = await startShaper(cluster);
  shapeLinks(cluster.executors, cluster.executors, { delayMs });
  const client = cluster.bridge.createClient();
  const game = await client.delegate("match", { keys: ["score"], standby: true });
  const standby = await pollUntil(40_000, () => game.standby);
  const prefix = `with a round trip of ${2 * delayMs} ms between the executors, the standby`;
  if (!standby) return { hasPassed: false, message: `${prefix} is missing after 40 s` };
  for (let index = 0; index < 300; index++, await sleep(100)) {
    game.apply(new Transaction().add("score", 1));
    if (game.standby !== standby)
      return { hasPassed: false, message: `${prefix} was lost after ${index / 10} s` };
  }
  return { hasPassed: true, message: `${prefix} attached and stayed` };
});
