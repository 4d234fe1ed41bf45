// "The first [table] always equals the settled view at the height in the second" (SNK-1).
// The table has a view, as in the marketplace guide, so DROP TABLE fails, and the operator empties it with TRUNCATE.
// With --recreate a migration drops the table and creates it again with a further column, which "reloads" it (SNK-2).
// With --control the table is dropped with CASCADE, and the sink creates it.
import { Transaction, hasFlag, isControl, pollUntil, runCase } from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

const DROP = "DROP TABLE leasehold_records CASCADE";
const RECREATE = `${DROP}; CREATE TABLE leasehold_records (key bytea PRIMARY KEY, value bytea, version text,
  delegation bigint, held_credit numeric(20) NOT NULL, height bigint NOT NULL, note text)`;

await runCase(async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  await client.write(new Transaction().put("item/1", "ann"));
  const sink = startSink(cluster, postgres.url);
  if (!(await postgres.pollForRow("item/1", "ann", 30_000))) throw new Error(sink.describeState());
  await postgres.runQuery("CREATE VIEW items AS SELECT key FROM leasehold_records");
  await postgres.runQuery(
    isControl ? DROP : hasFlag("recreate") ? RECREATE : "TRUNCATE leasehold_records",
  );
  await client.write(new Transaction().put("item/2", "bob"));
  await postgres.pollForRow("item/2", "bob", 15_000);
  const listKeys = () =>
    postgres.runQuery(
      "SELECT string_agg(encode(key, 'escape'), ' ' ORDER BY key) FROM leasehold_records",
    );
  const hasPassed = await pollUntil(10_000, async () => (await listKeys()) === "item/1 item/2");
  const height = await postgres.runQuery("SELECT height FROM leasehold_records_position");
  return {
    hasPassed: Boolean(hasPassed),
    message: `at height ${height} the mirror has [${await listKeys()}], expected [item/1 item/2]; ${sink.describeState()}`,
  };
});
