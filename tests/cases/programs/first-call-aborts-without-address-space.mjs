// An executor has loaded a program, and has 128 KiB of address space left. Its first call must not end the process.
// With --control it has 128 MiB left.
import { readFileSync } from "node:fs";
import { ADDRESS_SPACE_KIBIBYTES } from "../support/address-space.mjs";
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  runProgram,
  settle,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleModule } from "../support/modules.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  const [executor] = cluster.executors;
  await cluster.startNodes(cluster.voters);
  const limit = 4 * ADDRESS_SPACE_KIBIBYTES;
  cluster.startNode(executor, ["sh", "-c", `ulimit -v ${limit} && exec "$@"`, "sh"]);
  await cluster.waitUntilReady([executor]);
  const client = await cluster.connect();
  const program = await client.deployProgram(assembleModule([[0, 0x0b]]));
  const game = await client.delegate("match", { keys: ["score"], program });
  // A transaction waits for the program, and does not call it. Its commit allocates what later ones need.
  const applied = await game.apply(new Transaction().add("score", 1));
  await applied.committed;

  const status = readFileSync(`/proc/${executor.pid}/status`, "utf8");
  const kibibytes = Number(/VmSize:\s+(\d+)/.exec(status)[1]) + (isControl ? 128 * 1024 : 128);
  const options = [`--pid=${executor.pid}`, `--as=${kibibytes * 1024}:`];
  await runProgram("prlimit", options, { gid: executor.groupId });
  const result = await settle(game.call("move"), 15_000);
  return {
    hasPassed: "value" in result,
    message: `the call: ${describeResult(result)}; the executor ${cluster.isRunning(executor) ? "runs" : "has exited"}`,
  };
});
