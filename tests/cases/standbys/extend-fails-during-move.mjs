// A handle follows successors, and `extend` moves the end until it is reached. An `extend` that
// crosses a drain's move fails with `stale_delegation`, which means that the match has ended, although it
// continues on the same handle with its old end. `--control` leaves out the drain.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const [first] = cluster.executors;
  const client = await cluster.connect();
  const games = await Promise.all(
    Array.from({ length: 40 }, (_, index) =>
      client.delegate(`m${index}`, { keys: [`m${index}`], executor: first.name }),
    ),
  );
  const drain = isControl || cluster.stopNode(first, "SIGTERM");
  const codes = await Promise.all(
    games.map((game, index) =>
      sleep(20 * index)
        .then(() => game.extend(3600000))
        .then(
          () => null,
          (error) => error.code,
        ),
    ),
  );
  await drain;
  await Promise.all(games.map((game, index) => game.apply(new Transaction().add(`m${index}`, 1))));
  const failures = codes.filter(Boolean);
  return {
    hasPassed: failures.length === 0,
    message: `${failures.length} of ${games.length} extends of running matches failed [${[...new Set(failures)]}]`,
  };
});
