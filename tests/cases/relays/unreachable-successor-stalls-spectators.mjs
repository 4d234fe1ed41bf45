// Bug 343. One relay cannot reach executor-2, which gets the successor of a match when executor-1 is killed.
// Its spectators must continue on the other relay. With --control both relays reach executor-2.
import { getTime, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import {
  cutRelay,
  fillRelay,
  measurePause,
  startRelayCluster,
  startTicks,
} from "../support/relays.mjs";

const MAX_PAUSE_S = 6;

await runCase({ ignoresRejections: true }, async () => {
  const { cluster, client, relay } = await startRelayCluster();
  const options = { keys: ["score"], executor: "executor-1", reassign: true, replay: true };
  const game = await client.delegate("match", options);
  const spectators = await fillRelay(cluster, relay, game.issueObserverToken());
  startTicks(game, "score");
  if (!isControl) cutRelay(relay, [cluster.getNode("executor-2")]);
  const { number } = game;
  await cluster.stopNode("executor-1");
  await waitUntil("the successor", 30_000, () => game.number !== number);
  const startTime = getTime();
  await sleep(10_000);
  const pause = measurePause(spectators, startTime);
  return {
    hasPassed: pause < MAX_PAUSE_S,
    message: `on the successor, a spectator had no update for ${pause.toFixed(1)} s`,
  };
});
