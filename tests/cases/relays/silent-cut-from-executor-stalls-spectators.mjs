// Bug 345. A relay is silently cut from the executor. Its spectators must continue on the other relay, and it must
// open nobody on its old copy. With --control the relay is not cut.
import { createVerdict, getTime, isControl, runCase, settle, sleep } from "../support/case.mjs";
import {
  cutRelay,
  fillRelay,
  joinSpectator,
  measurePause,
  startRelayCluster,
  startTicks,
} from "../support/relays.mjs";

const MAX_PAUSE_S = 6;

await runCase({ ignoresRejections: true }, async () => {
  const { cluster, client, relay } = await startRelayCluster();
  const game = await client.delegate("match", { keys: ["score"] });
  const token = game.issueObserverToken();
  const spectators = await fillRelay(cluster, relay, token);
  startTicks(game, "score");
  await sleep(1000);
  const startTime = getTime();
  if (!isControl) cutRelay(relay, cluster.executors);
  await sleep(2000);
  const { sequence } = await game.read();
  const { value } = await settle(joinSpectator(cluster, token, { relays: [relay.address] }), 6000);
  const lag = value ? sequence - value.handle.state.sequence : 0;
  await sleep(4000);
  const pause = measurePause(spectators, startTime);
  const violations = [
    pause >= MAX_PAUSE_S && `a spectator had no update for ${pause.toFixed(1)} s`,
    lag > 5 && `a join opened ${lag} transactions behind`,
  ];
  return createVerdict(violations.filter(Boolean), `the longest pause was ${pause.toFixed(1)} s`);
});
