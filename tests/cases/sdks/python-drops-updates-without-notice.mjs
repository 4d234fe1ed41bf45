// Messages fill a Python subscriber's queue, so an update is replaced by an UpdatesDroppedEvent. The subscriber reads
// every event. Then the same happens again. It must get the second update, or another UpdatesDroppedEvent.
// With --control, the queue is full only the second time.
import { isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { runPython } from "../support/python.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const mode = isControl ? "control" : "trigger";
  const { first, second } = await runPython(import.meta.url, cluster, mode);
  return {
    hasPassed: first.length > 0 && second.length > 0,
    message: `the first update gave [${first}], and the second gave [${second}]`,
  };
});
