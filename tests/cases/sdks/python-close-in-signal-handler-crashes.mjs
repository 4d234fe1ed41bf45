// A Python server installs `signal.signal(SIGNAL, lambda *_: client.close())`, and gets the signal during a match, 100 times.
// It must not crash, and each close must end the pending wait.
// With --control, it uses `loop.add_signal_handler`.
import { isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { runPython } from "../support/python.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const mode = isControl ? "control" : "trigger";
  const { error } = await settle(runPython(import.meta.url, cluster, mode), 130_000);
  return {
    hasPassed: !error,
    message: error
      ? `the program ended with ${error.signal ?? error.code}: ${error.stderr.trim().split("\n").at(-1)}`
      : "every close ended its wait",
  };
});
