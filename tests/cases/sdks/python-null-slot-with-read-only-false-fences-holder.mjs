// python-sdk.md says that its options are those of the TypeScript SDK, where `slot: null` "only observes, and fences nobody".
// A game server holds slot 0, and a Python monitor calls `attach(name, slot=None, read_only=False)`. The server must keep its slot: the call
// either observes or is refused. With --control, the monitor omits `read_only`.
import { Transaction, describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { runPython } from "../support/python.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"] });
  const addPoint = () => settle(game.apply(new Transaction().add("score", 1)), 15_000);
  await client.attach("match", { slot: null });
  const firstResult = await addPoint();
  if (!("value" in firstResult)) throw new Error(`TypeScript: ${describeResult(firstResult)}`);
  await runPython(import.meta.url, cluster, isControl ? "control" : "trigger");
  const result = await addPoint();
  return {
    hasPassed: "value" in result,
    message: `the game server's transaction after the monitor's attach: ${describeResult(result)}`,
  };
});
