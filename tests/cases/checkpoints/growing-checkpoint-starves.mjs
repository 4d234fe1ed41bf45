// A large checkpoint does not starve, and under overload every interval stretches evenly.
// Small matches on one executor need about twice the budget. On another, one match rewrites 12 kB a second of its 480 kB.
// Each credit covers the size that its checkpoint had a block earlier, so the checkpoint does not fit until every
// byte has changed. `--control` keeps rewriting the same 60 kB, so that the checkpoint stops growing.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

const [MATCH_COUNT, DURATION_MS, LIMIT_MS] = [400, 50000, 15000];

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  editToml(cluster.genesisPath, (genesis) => (genesis.parameters.budget.writes_per_s = 600));
  await cluster.startNodes();
  const client = await cluster.connect();
  const keys = Array.from({ length: 8 }, (_, index) => `terrain/${index}`);
  const transaction = keys.reduce(
    (partial, key) => partial.put(key, new Uint8Array(60000)),
    new Transaction(),
  );
  const large = await client.delegate("large", {
    keys,
    transaction,
    executor: cluster.executors[0].name,
  });
  const games = await Promise.all(
    Array.from({ length: MATCH_COUNT }, (_, index) =>
      client.delegate(`m${index}`, { keys: [`m${index}`], executor: cluster.executors[1].name }),
    ),
  );
  const [smallTimes, largeTimes] = [[], []];
  const applyTransaction = async (game, transaction, times) => {
    const entry = { startTime: Date.now() };
    times.push(entry);
    await (
      await game.apply(transaction)
    ).committed;
    entry.endTime = Date.now();
  };
  games.forEach(async (game, index) => {
    for (await sleep(2.5 * index); ; await sleep(1000))
      applyTransaction(game, new Transaction().put(`m${index}`, randomBytes(12000)), smallTimes);
  });
  await sleep(4000);
  for (
    let step = 0, endTime = Date.now() + DURATION_MS;
    Date.now() < endTime;
    step++, await sleep(100)
  ) {
    const key = keys[isControl ? 0 : Math.floor(step / 50) % keys.length];
    applyTransaction(
      large,
      new Transaction().patch(key, 1200 * (step % 50), randomBytes(1200)),
      largeTimes,
    );
  }
  const getMaxLagMs = (times) =>
    Math.max(...times.map(({ startTime, endTime = Date.now() }) => endTime - startTime));
  return {
    hasPassed: getMaxLagMs(largeTimes) < Math.max(LIMIT_MS, 3 * getMaxLagMs(smallTimes)),
    message: `the longest commit lag was ${getMaxLagMs(largeTimes)} ms for the large match, and ${getMaxLagMs(smallTimes)} ms for the others`,
  };
});
