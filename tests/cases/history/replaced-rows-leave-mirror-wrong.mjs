// SNK-1, SNK-2: after each statement that replaces a table's rows at once, the mirror equals the ledger again.
// Each variant has its own table and sink. A dump precedes a change of the ledger, and the variant's steps follow it.
// The pauses of `slow_restore` let the sink see each state that `pg_restore --clean` leaves. The control has no steps.
import {
  Transaction,
  createVerdict,
  isControl,
  pollUntil,
  runCase,
  runProgram,
  sleep,
} from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

await runCase({ timeoutMs: 200_000 }, async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  const getDumpPath = (table) => `${postgres.directory}/${table}.dump`;
  const restoreDump = (table, ...options) =>
    runProgram("pg_restore", ["--clean", ...options, getDumpPath(table)]);
  const truncateTable = (table) => postgres.runQuery(`TRUNCATE ${table}`);
  const stopSink = (table) => (sinks[table].kill(), sinks[table].exited);
  const startTableSink = (table, url = postgres.url) =>
    (sinks[table] = startSink(cluster, url, { options: ["--table", table] }));
  const sinks = {};
  const variants = {
    atomic_restore: (table) => restoreDump(table, "-d", postgres.url, "--single-transaction"),
    // It reports an error if the sink has created a table first.
    plain_restore: (table) => restoreDump(table, "-d", postgres.url).catch(() => {}),
    slow_restore: async (table) => {
      const { stdout } = await restoreDump(table, "--if-exists", "--file=-");
      const script = stdout.replace(/^(COPY|ALTER TABLE ONLY) /gm, "SELECT pg_sleep(1.5);\n$&");
      const restore = runProgram("psql", ["-X", postgres.url]);
      restore.child.stdin.end(script);
      await restore;
    },
    recreated: (table) =>
      postgres.runQuery(`CREATE TABLE copy (LIKE ${table} INCLUDING ALL);
        INSERT INTO copy VALUES ('item/old', 'x', '1.0', NULL, 0, 1);
        DROP TABLE ${table}; ALTER TABLE copy RENAME TO ${table}`),
    without_position: (table) => postgres.runQuery(`DELETE FROM ${table}_position`),
    truncated_offline: async (table) => {
      await stopSink(table);
      await truncateTable(table);
      startTableSink(table);
    },
    other_owner: async (table) => {
      await stopSink(table);
      await postgres.runQuery(`CREATE ROLE writer LOGIN; COMMENT ON TABLE ${table}_position IS NULL;
        GRANT SELECT, INSERT, UPDATE, DELETE ON ${table}, ${table}_position TO writer`);
      const height = await postgres.getHeight(table);
      startTableSink(table, postgres.url.replace("sink@", "writer@"));
      await pollUntil(30_000, async () => (await postgres.getHeight(table)) > height);
      await truncateTable(table);
    },
  };
  const forEachTable = (action) => Promise.all(Object.keys(variants).map(action));
  const writeRecords = async (transaction, marker) => {
    await client.write(transaction.put("marker", marker));
    await forEachTable(async (table) => {
      if (!(await postgres.pollForRow("marker", marker, 60_000, table)))
        throw new Error(`${table}: ${sinks[table].describeState()}`);
    });
  };

  await forEachTable((table) => startTableSink(table));
  await writeRecords(new Transaction().put("item/old", "x"), "dumped");
  await forEachTable((table) =>
    runProgram("pg_dump", ["-Fc", "-t", `${table}*`, "-f", getDumpPath(table), postgres.url]),
  );
  await writeRecords(new Transaction().delete("item/old").put("item/new", "x"), "changed");
  if (!isControl) await forEachTable((table) => variants[table](table));
  await sleep(1000);
  await client.write(new Transaction().put("last", "x"));

  const [violations, expected] = [[], "item/new last marker"];
  await forEachTable(async (table) => {
    const query = `SELECT string_agg(encode(key, 'escape'), ' ' ORDER BY key) FROM ${table}`;
    const listKeys = () => postgres.runQuery(query).catch(({ stderr }) => stderr);
    if (
      !(await pollUntil(30_000, async () => (await listKeys()) === expected, { intervalMs: 200 }))
    )
      violations.push(`${table} has [${await listKeys()}]: ${sinks[table].describeState()}`);
  });
  return createVerdict(violations, `each table has [${expected}]`);
});
