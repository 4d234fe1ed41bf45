// A spectator's connection to the executor breaks for 1 s, in which the match finishes.
// Its handle must end with the final state, or announce that updates were dropped.
// With --control the match finishes after the connection has returned.
import { Transaction, isControl, runCase, settle, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { recordEvents } from "../support/delegations.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const game = await client.delegate("match/1", { keys: ["board"] });
  const network = await createNetwork(cluster.profilePath);
  const guest = await cluster.connect({ createSocket: network.createSocket });
  const spectator = await guest.join(game.issueObserverToken(), { subscribe: true });
  await game.apply(new Transaction().put("board", "ann leads"));
  await waitUntil("the first update", 40_000, () => spectator.state.sequence === 1);
  const events = recordEvents(spectator);
  network.executor.setPartitioned(true);
  const repair = sleep(1000).then(() => network.executor.setPartitioned(false));
  await game.apply(new Transaction().put("board", "bob leads"));
  if (isControl) await waitUntil("the reconnect", 40_000, () => spectator.state.sequence === 2);
  await Promise.all([game.finish(new Transaction().put("board", "bob wins")), repair]);
  if ((await settle(spectator.closed, 30_000)).isPending)
    throw new Error("the spectator's handle did not close");
  await sleep(100);
  const [actual, expected] = [spectator.state, await client.read(["board"])].map((records) =>
    records.getText("board"),
  );
  const types = events.map(({ type }) => type);
  const isAnnounced = types.some((type) => /dropped/.test(type));
  return {
    hasPassed: actual === expected || isAnnounced,
    message: `the spectator ends with "${actual}" and the ledger with "${expected}"; events: ${types.join(", ")}`,
  };
});
