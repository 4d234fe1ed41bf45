// Bug 346. A match sends bursts of 400 kB, with a message after each update. A spectator on a link of 20 Mbit/s, which
// carries a burst in 0.2 s, must get all of them. With --control it subscribes on the executor, over the same link.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, pollUntil, runCase, sleep } from "../support/case.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";
import { joinSpectator, listEvents, startRelayCluster } from "../support/relays.mjs";

const [BURST_COUNT, BURST_LENGTH, VALUE_BYTES] = [5, 25, 16_000];

await runCase(async () => {
  const { cluster, client, relay } = await startRelayCluster({ executorCount: 1, mtu: 1500 });
  const game = await client.delegate("match", { keys: ["map"] });
  const server = isControl ? cluster.executors[0] : relay;
  setRules([`tcp sport ${server.clientPort} meta priority set 1:1`]);
  limitMarkedPackets(20);
  const relays = isControl ? [] : [relay.address];
  const spectator = await joinSpectator(cluster, game.issueObserverToken(), { relays });
  for (let burst = 0; burst < BURST_COUNT; burst++) {
    const sendPair = () => [
      game.apply(new Transaction().put("map", randomBytes(VALUE_BYTES))),
      game.sendMessage("goal"),
    ];
    await Promise.all(Array.from({ length: BURST_LENGTH }, sendPair).flat());
    await sleep(1000);
  }
  const expectedCount = BURST_COUNT * BURST_LENGTH;
  const countEvents = () => ["update", "message"].map((type) => listEvents(spectator, type).length);
  const isComplete = () => countEvents().every((count) => count === expectedCount);
  const hasPassed = Boolean(await pollUntil(5000, isComplete));
  const [updateCount, messageCount] = countEvents();
  return {
    hasPassed,
    message: `of ${expectedCount} each, ${updateCount} updates and ${messageCount} messages arrived`,
  };
});
