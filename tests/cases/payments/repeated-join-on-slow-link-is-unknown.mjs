// A repeated `add_keys` gets `already_added` if one of its keys was released (KEY-7, "Retries" of docs/reference/keys.md).
// The repetition comes from a second handle that was open before the join, and the release is applied but not yet
// committed. That handle's round trip to the executor is 1 s, so another checkpoint commits before it has read the
// state. With --control the repetition comes from the handle that made the join.
import { Transaction, isControl, loadProfile, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createDelayedNetwork } from "../support/network.mjs";

const MAX_ATTEMPT_COUNT = 20;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const { createSocket, ledgerUrls } = await loadProfile(cluster.profilePath);
  const createDelayedSocket = await createDelayedNetwork(cluster, client, { roundTripMs: 1000 });
  const ledgerPorts = ledgerUrls.map((url) => new URL(url).port);
  const otherClient = await cluster.connect({
    createSocket: (url) =>
      (ledgerPorts.includes(new URL(url).port) ? createSocket : createDelayedSocket)(url),
  });
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    const [name, clock, seat] = ["match", "clock", "seat"].map((kind) => `${kind}/${attempt}`);
    const game = await client.delegate(name, { keys: [clock], checkpointIntervalMs: 400 });
    const other = await otherClient.attach(name, { slot: 1 });
    const timer = setInterval(() => game.apply(new Transaction().add(clock, 1)), 50);
    const options = { requestId: "join" };
    await game.addKeys([seat], options);
    await game.apply(new Transaction().release(seat));
    const error = await (isControl ? game : other).addKeys([seat], options).catch((it) => it);
    clearInterval(timer);
    if (error?.code !== "already_added")
      return { hasPassed: false, message: `the repetition gets ${error.code ?? "no error"}` };
  }
  return { hasPassed: true, message: "each repetition gets already_added" };
});
