// An internal error of an SDK fails its client, not its process. A C# subscriber reads no events, under a heap
// limit such as .NET sets in a container, so the SDK's thread gets an OutOfMemoryException. Whether its handler
// can allocate depends on the limit, so the case tries several. With --control the heap has room.
import { compileAssembly } from "../support/dotnet.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const TRIAL_COUNT = 12;

await runCase(async () => {
  const cluster = await Cluster.start();
  const assembly = await compileAssembly(
    cluster,
    new URL("csharp-event-thread-failure-ends-process.cs", import.meta.url),
  );
  const results = [];
  while (results.length < TRIAL_COUNT && !results.includes("sdk")) {
    const limitMebibytes = (isControl ? 512 : 32) + results.length;
    const env = { ...process.env, DOTNET_GCHeapHardLimit: (limitMebibytes << 20).toString(16) };
    const programArguments = [assembly, cluster.profilePath, `match/${results.length}`];
    const { stdout } = await runProgram("dotnet", programArguments, { env, timeout: 20_000 }).catch(
      (error) => error,
    );
    results.push(stdout);
  }
  const hasAborted = results.includes("sdk");
  if (!hasAborted && !results.includes(isControl ? "open" : "closed"))
    throw new Error(`the results are ${results}`);
  return {
    hasPassed: !hasAborted,
    message: `${hasAborted ? "an" : "no"} exception left the SDK's thread and ended the process (${results})`,
  };
});
