// Updates are dropped beyond 64 MiB of unread ones (docs/reference/csharp-sdk.md). Each of 60 records of 8 kB gets
// one transaction per tick, and a C# subscriber reads only 2 events per tick. With --control it reads 60.
import { compileAssembly } from "../support/dotnet.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const assembly = await compileAssembly(
    cluster,
    new URL("csharp-slow-reader-exhausts-memory.cs", import.meta.url),
  );
  const { stdout } = await runProgram("dotnet", [
    assembly,
    cluster.profilePath,
    isControl ? "1" : "30",
  ]);
  const heapMebibytes = Number(stdout);
  return {
    hasPassed: heapMebibytes <= 256,
    message: `the live heap with one subscribed handle is ${heapMebibytes} MiB`,
  };
});
