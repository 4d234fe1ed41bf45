// A Python program reads a key's three changes with a timeout around each `anext`, and waits again after a timeout, as it
// may for a watch or a feed. It must get all three. With --control, no wait times out.
import { isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { runPython } from "../support/python.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, archiveCount: 1 });
  const mode = isControl ? "control" : "trigger";
  const { changeCount, timeoutCount } = await runPython(import.meta.url, cluster, mode);
  return {
    hasPassed: changeCount === 3,
    message: `after ${timeoutCount} timeouts, the history ended normally with ${changeCount} of 3 changes`,
  };
});
