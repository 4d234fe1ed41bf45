// A match that no executor can load "becomes resumable", and avoids the executors on which it failed.
// Both executors' compiler processes get SIGKILL, as from the OOM killer. --control has only one executor.
import fs from "node:fs";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleModule, createLargeBody } from "../support/modules.mjs";

/** Returns the process IDs of the children of `node`, which are its compilers. */
function listChildren(node) {
  try {
    return fs
      .readdirSync(`/proc/${node.pid}/task`)
      .flatMap((task) =>
        fs
          .readFileSync(`/proc/${node.pid}/task/${task}/children`, "utf8")
          .split(" ")
          .filter(Boolean)
          .map(Number),
      );
  } catch {
    return [];
  }
}

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: isControl ? 1 : 2 });
  const client = await cluster.connect();
  const program = await client.deployProgram(assembleModule([[0, 0x0b], createLargeBody(8000)]));
  setInterval(
    () =>
      cluster.executors.flatMap(listChildren).forEach((pid) => {
        try {
          process.kill(pid, "SIGKILL");
        } catch {
          /* It has exited. */
        }
      }),
    20,
  );
  client
    .delegate("match", { keys: ["score"], program, tickMs: 100, autoRevoke: false })
    .then((game) => game.close());
  await sleep(2000);
  const executors = new Map();
  for (
    const deadline = Date.now() + 60_000;
    Date.now() < deadline && executors.size < 6;
    await sleep(200)
  ) {
    const { executor, end } = await client.getDelegation("match");
    if ([...executors.values()].at(-1) !== executor) executors.set(executors.size, executor);
    if (end && end.continuation.type !== "successor")
      return {
        hasPassed: true,
        message: `the match is ${end.continuation.type} after ${[...executors.values()]}`,
      };
  }
  console.log(
    cluster
      .searchLogs(/WARN|ERROR/, cluster.executors)
      .slice(-4)
      .join("\n"),
  );
  if (executors.size < 3)
    throw new Error(`expected a move or an end, and saw only ${[...executors.values()]}`);
  return {
    hasPassed: false,
    message: `the records are still locked, after delegations on ${[...executors.values()]}`,
  };
});
