// docs/reference/payments.md: the client abandons the match of a cancelled `delegate` that nobody repeats within 15 s. Here the
// TimeoutError also leaves `async with Client(...)`. After 40 s the fee must be back, and the record unlocked.
// With --control, the client stays open.
import { isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { runPython } from "../support/python.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const mode = isControl ? "control" : "trigger";
  const { isActive, balance } = await runPython(import.meta.url, cluster, mode);
  return {
    hasPassed: !isActive && balance === 100,
    message: `the wallet has ${balance} of 100, and the match is ${isActive ? "active" : "over"}`,
  };
});
