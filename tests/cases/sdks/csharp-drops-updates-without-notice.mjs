// Messages fill a C# subscriber's queue, so an update is replaced by an UpdatesDroppedEvent. The subscriber reads
// every event. Then the same happens again. It must get the second update, or another UpdatesDroppedEvent.
// With --control, the queue is full only the second time.
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { compileAssembly } from "../support/dotnet.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const source = new URL("csharp-drops-updates-without-notice.cs", import.meta.url);
  const assembly = await compileAssembly(cluster, source);
  const options = [assembly, cluster.profilePath, isControl ? "control" : "trigger"];
  const { stdout } = await runProgram("dotnet", options, { timeout: 120_000 });
  const [first, second] = stdout.split(" ").map(Number);
  return {
    hasPassed: first > 0 && second > 0,
    message: `the first update gave ${first} events, and the second gave ${second}`,
  };
});
