// Updates are dropped beyond 64 MiB of unread ones (docs/reference/rust-sdk.md). A C# subscriber uses only
// `State` during 4,200 ticks, each of which changes 8 bytes of 50 records of 4 KiB. With --control it reads its events.
import { compileAssembly } from "../support/dotnet.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const assembly = await compileAssembly(
    cluster,
    new URL("csharp-unread-updates-exhaust-memory.cs", import.meta.url),
  );
  const heapMebibytes = Number(
    (await runProgram("dotnet", [assembly, cluster.profilePath, String(isControl)])).stdout,
  );
  return {
    hasPassed: heapMebibytes <= 256,
    message: `the live heap with one subscribed handle is ${heapMebibytes} MiB`,
  };
});
