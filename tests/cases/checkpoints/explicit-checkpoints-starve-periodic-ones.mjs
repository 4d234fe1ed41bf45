// Periodic checkpoints get 30% of each block, and under overload every interval stretches evenly.
// 200 matches need about twice the budget, and each requests one checkpoint a second, which is allowed. Their executor
// spends all its credit on those, also the periodic share, so a match that requests none never commits.
// `--control` runs the same load without the requests.
import { randomBytes } from "node:crypto";
import { TIMEOUT, Transaction, isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

const [MATCH_COUNT, LIMIT_MS] = [200, 40000];

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  editToml(cluster.genesisPath, (genesis) => (genesis.parameters.budget.writes_per_s = 100));
  await cluster.startNodes();
  const client = await cluster.connect();
  const quiet = await client.delegate("quiet", { keys: ["score"] });
  const games = await Promise.all(
    Array.from({ length: MATCH_COUNT }, (_, index) =>
      client.delegate(`m${index}`, { keys: [`m${index}`] }),
    ),
  );
  let maxLagMs = 0;
  games.forEach(async (game, index) => {
    for (await sleep(5 * index); ; await sleep(1000)) {
      const [startTime, applied] = [
        Date.now(),
        await game.apply(new Transaction().put(`m${index}`, randomBytes(3900))),
      ];
      applied.committed.then(() => (maxLagMs = Math.max(maxLagMs, Date.now() - startTime)));
      if (!isControl) game.requestCheckpoint();
    }
  });
  await sleep(5000);

  const [startTime, applied] = [
    Date.now(),
    await quiet.apply(new Transaction().put("score", randomBytes(3900))),
  ];
  const hasPassed = (await withTimeout(applied.committed, LIMIT_MS)) !== TIMEOUT;
  return {
    hasPassed,
    message: `the transaction of the match without requests was ${hasPassed ? "" : "not "}committed after ${Date.now() - startTime} ms; the longest commit lag of the other matches was ${maxLagMs} ms`,
  };
});
