// The sink refuses a table that holds something else (SNK-3). The game has its own table `unit_position`, and a sink
// starts with `--table unit`. The game's rows must remain. With --control the game's table is `unit` itself.
import { isControl, pollUntil, runCase } from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

await runCase(async () => {
  const { cluster } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  const table = isControl ? "unit" : "unit_position";
  await postgres.runQuery(`CREATE TABLE ${table} (id serial PRIMARY KEY, x integer, y integer);
    INSERT INTO ${table} (x, y) SELECT n, n FROM generate_series(1, 1000) n`);
  const sink = startSink(cluster, postgres.url, { options: ["--table", "unit"] });
  await pollUntil(10_000, () => sink.exitCode !== null);
  const rowCount = Number(await postgres.runQuery(`SELECT count(x) FROM ${table}`));
  return {
    hasPassed: rowCount === 1000,
    message: `${table} has ${rowCount} of its 1000 rows; ${sink.describeState()}`,
  };
});
