// A call within the default max_call_fuel must not make a healthy primary lose its matches. A match
// with a standby has a slow tick every 3 s. With --control the same instructions load one address.
// The time of a tick depends on the CPU's caches and on the machine's load.
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleSlowProgram } from "../support/slow-program.mjs";

const FUEL = 10_000_000;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const game = await client.delegate("heavy", {
    keys: ["board"],
    program: await client.deployProgram(assembleSlowProgram(FUEL, isControl)),
    fuel: FUEL,
    tickMs: 3000,
    standby: true,
  });
  let failoverCount = 0;
  game.addListener((event) => (failoverCount += Number(event.type === "failed_over")));
  await waitUntil("a standby", 30_000, () => game.standby);
  await sleep(30_000);
  const { committedSequence } = await client.getDelegation("heavy");
  if (!committedSequence && !failoverCount) throw new Error("no tick has run");
  return {
    hasPassed: failoverCount === 0,
    message: `${failoverCount} failovers, and ${committedSequence} committed ticks`,
  };
});
