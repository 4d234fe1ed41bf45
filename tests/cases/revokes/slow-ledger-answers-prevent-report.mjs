// The round trip between the only writer of a match and the ledger grows to 2.5 s, as behind a full queue on a slow
// downlink. Then the writer loses its executor. It still reaches the ledger, so it must report the executor, and the
// delegation must end within 15 s (P4). With --control the round trip is 0.3 s.
import { Transaction, isControl, loadProfile, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createDelayedNetwork, createNetwork } from "../support/network.mjs";

const MAX_LOCKED_MS = 15_000;
const OBSERVATION_MS = 30_000;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const ledgerLink = { roundTripMs: 0 };
  const createDelayedSocket = await createDelayedNetwork(cluster, client, ledgerLink);
  const network = await createNetwork(cluster.profilePath);
  const { ledgerUrls } = await loadProfile(cluster.profilePath);
  const ledgerPorts = ledgerUrls.map((url) => new URL(url).port);
  const writer = await cluster.connect({
    createSocket: (url) =>
      (ledgerPorts.includes(new URL(url).port) ? createDelayedSocket : network.createSocket)(url),
  });
  const game = await writer.delegate("match", { keys: ["score"] });
  await game.apply(new Transaction().add("score", 1));

  ledgerLink.roundTripMs = isControl ? 300 : 2500;
  network.executor.setPartitioned(true);
  const startTime = performance.now();
  game.apply(new Transaction().add("score", 1)).catch(() => {});
  const hasEnded = async () => Boolean((await client.getDelegation("match")).end);
  while (!(await hasEnded()) && performance.now() - startTime < OBSERVATION_MS) await sleep(100);
  const lockedMs = performance.now() - startTime;
  const state = (await hasEnded()) ? "has ended" : "is still active";
  // The set-up fails unless the writer reaches the ledger.
  await writer.read(["score"]);
  return {
    hasPassed: lockedMs <= MAX_LOCKED_MS,
    message: `${(lockedMs / 1000).toFixed(1)} s after its writer lost the executor, the delegation ${state}`,
  };
});
