// Maintenance that changes no row must neither delete an application's data nor stop the mirror (SNK-1, SNK-2).
// 1. The application's table `listings` references the mirror's key with ON DELETE CASCADE, so a listing ends with its item.
// 2. The operator runs VACUUM FULL. The ledger still has the item, so its listing must remain, and the mirror must continue.
// With --restrict the foreign key has no cascade. With --control the operator runs a plain VACUUM.
import { Transaction, hasFlag, isControl, runCase } from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

await runCase(async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  await client.write(new Transaction().put("item/1", "ann"));
  const sink = startSink(cluster, postgres.url);
  if (!(await postgres.pollForRow("item/1", "ann", 30_000))) throw new Error(sink.describeState());
  const action = hasFlag("restrict") ? "" : "ON DELETE CASCADE";
  await postgres.runQuery(
    `CREATE TABLE listings (key bytea REFERENCES leasehold_records ${action}, price bigint);
    INSERT INTO listings VALUES ('item/1', 100)`,
  );
  await postgres.runQuery(isControl ? "VACUUM" : "VACUUM FULL");
  await client.write(new Transaction().put("item/2", "bob"));
  const hasContinued = await postgres.pollForRow("item/2", "bob", 25_000);
  const listingCount = Number(await postgres.runQuery("SELECT count(*) FROM listings"));
  return {
    hasPassed: hasContinued && listingCount === 1,
    message: `${listingCount} of 1 listings remain, and the mirror ${hasContinued ? "continues" : `has stopped: ${sink.describeState()}`}`,
  };
});
