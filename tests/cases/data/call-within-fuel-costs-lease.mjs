// A call within its fuel must not cost the executor's lease.
// The chain has the highest max_call_fuel that docs/configuration.md allows. A program follows
// pointers through its 7 MiB, at one unit of fuel per load. A match without a program on the same
// executor must not be reverted. With --control the same instructions load one address.
// The time of a load depends on the CPU's caches, so the script prints the CPU time of one call.
import { readFileSync } from "node:fs";
import {
  Transaction,
  assembleModule,
  isControl,
  runCase,
  sleep,
  withTimeout,
} from "../support/program-cluster.mjs";

const FUEL = Number(process.env.FUEL ?? 100_000_000);
const encodeSigned = (value) =>
  value < 64 ? [value] : [(value & 127) | 128, ...encodeSigned(value >> 7)];
const pushConstant = (value) => [0x41, ...encodeSigned(value)];
const [ADD, SUBTRACT, MULTIPLY, AND, LESS, LOAD, STORE, LOOP, REPEAT_IF] = [
  0x6a,
  0x6b,
  0x6c,
  0x71,
  0x49,
  [0x28, 2, 0],
  [0x36, 2, 0],
  [0x03, 0x40],
  [0x0d, 0, 0x0b],
];
const TO_ADDRESS = [pushConstant(isControl ? 0 : 112), MULTIPLY, pushConstant(62), ADD];
const BODY = [
  [1, 2, 0x7f],
  // Links 65,536 nodes into one cycle.
  LOOP,
  [0x20, 1],
  TO_ADDRESS,
  [0x20, 1],
  pushConstant(25173),
  MULTIPLY,
  pushConstant(13849),
  ADD,
  pushConstant(65535),
  AND,
  TO_ADDRESS,
  STORE,
  [0x20, 1],
  pushConstant(1),
  ADD,
  [0x22, 1],
  pushConstant(65536),
  LESS,
  REPEAT_IF,
  // Follows 200 links per iteration, until the fuel is nearly used.
  pushConstant(Math.floor((FUEL - 2_700_000) / 210)),
  [0x21, 1],
  pushConstant(62),
  [0x21, 2],
  LOOP,
  [0x20, 2],
  Array(200).fill(LOAD),
  [0x21, 2],
  [0x20, 1],
  pushConstant(1),
  SUBTRACT,
  [0x22, 1],
  REPEAT_IF,
  pushConstant(0),
  [0x20, 2],
  STORE,
  0x0b,
].flat(Infinity);

await runCase(1, async (cluster, client) => {
  client.close();
  try {
    client = await cluster.restartWithParameter("max_call_fuel", FUEL);
  } catch {
    await cluster.restartWithParameter("max_call_fuel", 1_000_000);
    return [true, `a chain does not start with max_call_fuel = ${FUEL}`];
  }
  const [executor] = cluster.executors;
  const readCpuMs = () =>
    Number(readFileSync(`/proc/${executor.pid}/stat`, "utf8").split(") ")[1].split(" ")[11]) * 10;
  const program = await client.deployProgram(assembleModule([BODY]));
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
    ? [
        false,
        `the match without a program ended as ${end.reason}; ${rolledBackCount} applied transactions were rolled back`,
      ]
    : [true, "the executor kept its lease for 45 s"];
});
