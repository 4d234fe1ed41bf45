// One call of `resume` must start one successor. The match's program fails again within ten ticks of each start.
// With --control, the resume is `Client.resume`, which the handle only follows.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLatestDelegation } from "../support/delegations.mjs";
import { assembleModule } from "../support/modules.mjs";
import { createDelayedNetwork } from "../support/network.mjs";

const TICK_MS = Number(process.env.TICK_MS ?? 10);
// if (frame.slot == TIMER_SLOT && record 0 is present) unreachable
const BODY = [
  0, 0x20, 0, 0x28, 2, 32, 0x41, 0x7f, 0x46, 0x20, 0, 0x28, 2, 52, 0x41, 0x7f, 0x47, 0x71, 0x04,
  0x40, 0, 0x0b, 0x0b,
];

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const link = { roundTripMs: Number(process.env.ROUND_TRIP_MS ?? 100) };
  const createSocket = await createDelayedNetwork(cluster, client, link);
  const server = await cluster.connect({ createSocket, timeoutMs: 8000 });
  const program = await client.deployProgram(assembleModule([BODY]));
  const game = await server.delegate("match", { keys: ["trigger"], program, tickMs: TICK_MS });
  const origin = game.number;
  await game.apply(new Transaction().put("trigger", "1"));
  await waitUntil(
    "the program's failure",
    30_000,
    async () => (await client.getDelegation(origin)).end,
  );
  await sleep(1500);
  const result = await (isControl ? client.resume(origin) : game.resume()).then(
    () => "ok",
    (error) => `${error.code}: ${error.message}`,
  );
  const countSuccessors = async () =>
    (await getLatestDelegation(client, origin)).assignment.number - origin;
  console.log(`resume: ${result}; successors: ${await countSuccessors()}`);
  await sleep(10_000);
  const successorCount = await countSuccessors();
  return {
    hasPassed: successorCount === 1,
    message: `one resume started ${successorCount} successors until 10 s after its result`,
  };
});
