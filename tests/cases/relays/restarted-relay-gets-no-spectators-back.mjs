// Bug 349. A relay is killed and restarted during a match. Its spectators must return to it, and miss no update on
// the way back. With --control the relay is not killed.
import { createVerdict, getTime, isControl, pollUntil, runCase, sleep } from "../support/case.mjs";
import {
  countSpectators,
  fillRelay,
  listEvents,
  startRelayCluster,
  startTicks,
} from "../support/relays.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const { cluster, client, relay } = await startRelayCluster();
  const game = await client.delegate("match", { keys: ["score"] });
  const spectators = await fillRelay(cluster, relay, game.issueObserverToken(), 10);
  startTicks(game, "score");
  await sleep(1000);
  const expectedCount = await countSpectators(relay);
  if (!isControl) {
    await cluster.stopNode(relay);
    await sleep(1000);
    await cluster.startNodes([relay]);
  }
  const restartTime = getTime();
  await pollUntil(30_000, async () => (await countSpectators(relay)) >= expectedCount);
  await sleep(2000);
  const count = await countSpectators(relay);
  const hasGap = spectators.some((spectator) =>
    listEvents(spectator, "updates_dropped").some((event) => event.time > restartTime),
  );
  const violations = [
    count !== expectedCount && `the relay has ${count} of its ${expectedCount} spectators`,
    hasGap && "a spectator missed updates after the restart",
  ];
  return createVerdict(violations.filter(Boolean), `all ${count} spectators are on the relay`);
});
