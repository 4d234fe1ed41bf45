// A Python server has two subscribed matches with 200 uncommitted moves each. Its event loop is blocked while the executor
// is killed and restarted. It then acknowledges the first match's rollback before any event has reached it. From then on,
// that `state` must have the kept value. The second match replays, so its `state` must never lack an acknowledged move.
// With --control, the executor keeps running.
import { createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { runPython } from "../support/python.mjs";

await runCase({ timeoutMs: 120_000 }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, genesis: {} });
  const [client, [executor]] = [await cluster.connect(), cluster.executors];
  const exit = runPython(import.meta.url, cluster, isControl ? "control" : "trigger");
  await waitUntil("the server is ready", 60_000, async () =>
    (await client.read(["ready"])).getValue("ready"),
  );
  if (!isControl) {
    await cluster.stopNode(executor);
    cluster.startNode(executor);
  }
  return createVerdict(await exit, "each state had the expected value throughout");
});
