// A call within its fuel must not cost the executor's lease.
// The chain has the highest max_call_fuel that docs/reference/configuration.md allows. A program follows
// pointers through its 7 MiB, at one unit of fuel per load. A match without a program on the same
// executor must not be reverted. With --control the same instructions load one address.
// The time of a load depends on the CPU's caches, so the script prints the CPU time of one call.
import { readFileSync } from "node:fs";
import { Transaction, isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster, replaceInFile } from "../support/cluster.mjs";
import { assembleSlowProgram } from "../support/slow-program.mjs";

const FUEL = Number(process.env.FUEL ?? 100_000_000);

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const startWithFuel = async (fuel) => {
    replaceInFile(cluster.genesisPath, /^max_call_fuel .*/m, `max_call_fuel = ${fuel}`);
    await cluster.startSupervisor(["--executors", 1]);
  };
  try {
    await startWithFuel(FUEL);
  } catch {
    await startWithFuel(1_000_000);
    return { hasPassed: true, message: `a chain does not start with max_call_fuel = ${FUEL}` };
  }
  const client = await cluster.connect();
  const [executor] = cluster.executors;
  const readCpuMs = () =>
    Number(readFileSync(`/proc/${executor.pid}/stat`, "utf8").split(") ")[1].split(" ")[11]) * 10;
  const program = await client.deployProgram(assembleSlowProgram(FUEL, isControl));
  const healthy = await client.delegate("healthy", { keys: ["score"], autoRevoke: false });
  let end,
    rolledBackCount = 0;
  healthy.addListener((event) => event.type === "ended" && (end = event.delegation.end));
  const startCpuMs = readCpuMs();
  for (let index = 0; index < 3; index++)
    client.delegate(`heavy/${index}`, {
      keys: [`board/${index}`],
      program,
      fuel: FUEL,
      tickMs: 1000,
      autoRevoke: false,
    });
  for (const deadline = Date.now() + 45_000; !end && Date.now() < deadline; await sleep(50)) {
    const applied = await withTimeout(
      healthy.apply(new Transaction().add("score", 1)),
      10_000,
    ).catch(() => null);
    applied?.committed?.catch((error) => (rolledBackCount += Number(error.code === "rolled_back")));
  }
  await sleep(end ? 10_000 : 0);
  const callCount = await cluster.getMetric(executor, "program_calls_total").catch(() => NaN);
  const trapCount = await cluster.getMetric(executor, "program_traps_total").catch(() => NaN);
  console.log(
    `${callCount} ticks, ${trapCount} traps, ${Math.round((readCpuMs() - startCpuMs) / callCount)} ms of user CPU time per tick`,
  );
  return end
    ? {
        hasPassed: false,
        message: `the match without a program ended as ${end.reason}; ${rolledBackCount} applied transactions were rolled back`,
      }
    : { hasPassed: true, message: "the executor kept its lease for 45 s" };
});
