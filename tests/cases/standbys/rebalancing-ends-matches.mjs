// Rebalancing moves pause a match for a block. Here the idle executor is stopped just after a round
// has asked the busy one to move matches. Those matches end without a successor, also with `reassign`,
// although their own executor is healthy and has capacity. `--control` leaves the idle executor running.
import { BUSY_PROGRAM } from "../support/busy-program.mjs";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const ROUND_BLOCKS = 20;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  const [busy, idle] = cluster.executors;
  await cluster.startNodes([...cluster.voters, busy]);
  const client = await cluster.connect();
  const program = await client.deployProgram(BUSY_PROGRAM);
  const getUtilization = async () => (await client.listLeases())[0].utilizationPercent;
  const numbers = [];
  while ((await getUtilization()) < 62) {
    if (numbers.length > 200) throw new Error("200 matches did not reach a utilization of 62%");
    await Promise.all(
      Array.from({ length: 6 }, async (_, index) => {
        const name = `m${numbers.length + index}`;
        const options = {
          keys: [name],
          transaction: new Transaction().add(name, 1),
          program,
          tickMs: 25,
          fuel: 5000000,
          reassign: true,
        };
        const game = await client.delegate(name, options);
        numbers.push(game.number);
        game.close();
      }),
    );
    await sleep(2500);
  }
  await sleep(9000);
  const waitForHeight = async (remainder) => {
    for await (const block of client.watch({ prefix: "" }))
      if (block.height % ROUND_BLOCKS === remainder) return;
  };
  await waitForHeight(2);
  await cluster.startNodes([idle]);
  await waitForHeight(0);
  if (!isControl) await cluster.stopNode(idle, "SIGTERM");
  await sleep(15000);

  const ends = (await Promise.all(numbers.map((number) => client.getDelegation(number))))
    .map((info) => info.end)
    .filter(Boolean);
  if (ends.length === 0 && isControl) throw new Error("rebalancing moved no match");
  const endedCount = ends.filter((end) => end.continuation.type !== "successor").length;
  return {
    hasPassed: endedCount === 0,
    message: `of ${numbers.length} matches on the healthy ${busy.name}, ${ends.length - endedCount} moved and ${endedCount} ended without a successor`,
  };
});
