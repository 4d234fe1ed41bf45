// SDK-6, SDK-7: a sole writer with `replay` submits its uncommitted transactions again after a revert.
// A subscribed writer sends a burst of 100 kB, and its executor is killed. Flow control has let some of the writer's
// own updates pass, but not their acknowledgement. The handle takes them for another writer's, and rolls back.
// With --control, the writer is not subscribed.
import { createNetwork } from "../support/network.mjs";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  // It only exposes the sockets, and drops nothing.
  const network = await createNetwork(cluster.profilePath);
  const client = await cluster.connect({ createSocket: network.createSocket });
  const game = await client.delegate("match", {
    keys: ["board"],
    replay: true,
    subscribe: !isControl,
    checkpointIntervalMs: 60_000,
  });
  const { executor } = await client.getDelegation("match");
  game.addListener(({ type }) => type === "replayed" && game.requestCheckpoint());
  const outcomes = [];
  let acknowledgedCount = 0;
  const submitTransaction = () => {
    const applied = game.apply(new Transaction().put("board", new Uint8Array(1000)));
    const committed = applied.then((result) => (acknowledgedCount++, result.committed));
    outcomes.push(committed.then(() => "committed").catch((error) => error.code));
    return applied;
  };
  for (let index = 0; index < 50; index++) await submitTransaction();
  await sleep(1000);
  await game.read();
  for (let index = 0; index < 100; index++) submitTransaction();
  // The executor dies while the first answer to the burst is on its way.
  await new Promise((resolve) => {
    let isKilled = false;
    for (const socket of network.executor.sockets)
      socket.prependListener("message", (bytes) => {
        if (isKilled || (isControl ? acknowledgedCount === 50 : bytes.length < 1000)) return;
        isKilled = true;
        cluster.signalNode(executor, "SIGKILL");
        resolve();
      });
  });
  await sleep(500);
  console.log(`${game.state.sequence} updates and ${acknowledgedCount} acknowledgements arrived`);
  const codes = await Promise.all(outcomes);
  client.close();
  const lostCount = codes.filter((code) => code !== "committed").length;
  return createVerdict(
    lostCount ? [`${lostCount} of ${codes.length} transactions ended as ${codes[0]}`] : [],
    "every transaction committed",
  );
});
