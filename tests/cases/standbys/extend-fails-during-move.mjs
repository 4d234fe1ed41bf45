// A handle follows successors, and `extend` moves the end until it is reached. An `extend` that
// crosses a drain's move fails with `stale_delegation`, which means that the match has ended, although it
// continues on the same handle with its old end. `--control` leaves out the drain.
import { Cluster, Transaction, connect, runMain, sleep } from "../support/process-cluster.mjs";

await runMain(async (isControl) => {
  const cluster = await Cluster.create(2);
  await cluster.startNodes();
  const [first] = cluster.executors;
  const client = await connect(cluster.profile);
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
