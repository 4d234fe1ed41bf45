// `Delegation.revoke` must complete only when the records are writable. Here the delegation was
// resumable, and `Client.resume` has returned before `revoke` is called.
// With --control, 1 s passes between the two calls, so the handle already knows the successor.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { recordEvents } from "../support/delegations.mjs";

const MATCH_COUNT = 8;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const matches = await Promise.all(
    Array.from({ length: MATCH_COUNT }, async (_, index) => {
      const key = `item/${index}`;
      const game = await client.delegate(`match/${index}`, { keys: [key], executor: "executor-1" });
      return { key, game, events: recordEvents(game) };
    }),
  );
  cluster.signalNode("executor-1", "SIGKILL");
  await waitUntil("the rollbacks", 40_000, () =>
    matches.every(({ events }) => events.some(({ type }) => type === "rolled_back")),
  );
  let lockedCount = 0;
  for (const { key, game } of matches) {
    await client.resume(game.number);
    if (isControl) await sleep(1000);
    const startTime = performance.now();
    await game.revoke();
    const elapsedMs = Math.round(performance.now() - startTime);
    const write = await settle(client.write(new Transaction().put(key, "sold")), 10_000);
    console.log(`revoke completed after ${elapsedMs} ms; write: ${describeResult(write)}`);
    if (write.error?.code === "delegated") lockedCount++;
  }
  return {
    hasPassed: lockedCount === 0,
    message: `${lockedCount} of ${MATCH_COUNT} revokes completed while their records were locked`,
  };
});
