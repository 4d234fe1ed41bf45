// After a failover a subscriber gets the updates that it missed. A match writes 60 kB, its primary is killed, and the writer
// applies one transaction on the standby before the subscriber returns. With --control the match writes only 1 kB before.
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const options = { keys: ["board"], standby: true, executor: "executor-1" };
  const game = await client.delegate("match", options);
  await waitUntil("the standby is attached", 30_000, () => game.standby);
  const { executor, createSocket } = await createNetwork(cluster.profilePath);
  const observerClient = cluster.createClient({ createSocket });
  const observer = await observerClient.join(game.issueObserverToken(), { subscribe: true });
  const events = [];
  observer.addListener(({ type }) => events.push(type));
  const putBoard = (byte) =>
    game.apply(new Transaction().put("board", new Uint8Array(1000).fill(byte)));
  const waitForObserver = ({ sequence }) =>
    waitUntil("the subscriber is current", 30_000, () => observer.state.sequence === sequence);
  for (let byte = isControl ? 1 : 60; byte > 0; byte--) await waitForObserver(await putBoard(byte));

  executor.setPartitioned(true);
  await cluster.stopNode("executor-1");
  const applied = await putBoard(0);
  executor.setPartitioned(false);
  await waitForObserver(applied);
  const hasPassed = !events.includes("updates_dropped");
  return { hasPassed, message: `the subscriber's last events: ${events.slice(-6).join(", ")}` };
});
