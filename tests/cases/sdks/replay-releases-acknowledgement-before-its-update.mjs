// SDK-5 and bug 397: once `apply` has returned, a subscriber's `state` must include that transaction.
// 1. A Python server's match has `replay` and 200 uncommitted moves. Each move puts the gold of `state` plus 1.
// 2. Its event loop is blocked while another of its matches gets 80 MB of updates, so the update of move 201 is dropped.
// 3. The executor is killed and restarted, and the moves are replayed. The loop continues, awaits move 201, and makes another.
//    The executor pauses briefly, so that the SDK's read of the state does not win the race with that move.
// The ledger must have one gold per move. With --control the executor keeps running.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { runPython } from "../support/python.mjs";

await runCase({ timeoutMs: 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, genesis: {} });
  const [client, [executor]] = [await cluster.connect(), cluster.executors];
  const markStep = (name) => fs.writeFileSync(`${cluster.profilePath}.${name}`, "");
  const large = await client.delegate("large", { keys: ["world"], bufferBytes: 128 * 2 ** 20 });
  const exit = runPython(import.meta.url, cluster);
  await waitUntil("the server is ready", 30_000, async () =>
    (await client.read(["ready"])).getValue("ready"),
  );
  await sleep(200);
  for (let index = 0; index < 1600; index++)
    await large.apply(new Transaction().put("world", randomBytes(50_000)));
  markStep("filled");
  const observer = await client.attach("match", { slot: null, subscribe: true });
  await waitUntil("move 201", 10_000, () => observer.state.sequence === 201);
  if (!isControl) {
    const { number } = observer;
    await sleep(200);
    await cluster.stopNode(executor);
    cluster.startNode(executor);
    await waitUntil(
      "the replay",
      30_000,
      () => observer.state.delegation > number && observer.state.sequence === 201,
    );
  }
  const pause = cluster.pauseNode(executor, 1200);
  markStep("replayed");
  await pause;
  const moveCount = await exit;
  const gold = (await client.read(["gold"])).getInteger("gold");
  return {
    hasPassed: Number(gold) === moveCount,
    message: `the ledger has ${gold} gold after ${moveCount} committed moves`,
  };
});
