// An internal error of the C# SDK fails every pending task, also the one whose event was being dispatched. A heap
// limit cannot select the allocation that fails, so the program injects the exception by reflection.
// With --control the internal error occurs outside a dispatch.
import { compileAssembly } from "../support/dotnet.mjs";
import { isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const assembly = await compileAssembly(
    cluster,
    new URL("csharp-failed-dispatch-leaves-task-pending.cs", import.meta.url),
  );
  const programArguments = [assembly, cluster.profilePath, isControl ? "control" : "dispatch"];
  const { stdout } = await runProgram("dotnet", programArguments, { timeout: 60_000 });
  return { hasPassed: stdout === "completed", message: `the call's task is ${stdout}` };
});
