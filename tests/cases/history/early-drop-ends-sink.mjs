// "It reloads the table ... if you drop it" (SNK-2). Sinks start while a transaction that drops their table is open,
// so the drop precedes their first update. None may exit. With --control they start after the drop.
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

/** Each reports whichever of two errors it receives first, and retries after one of them. */
const SINK_COUNT = 24;

await runCase(async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  const waitForRow = async (key) => {
    await client.write(new Transaction().put(key, "ann"));
    return postgres.pollForRow(key, "ann", 15_000);
  };
  const sink = startSink(cluster, postgres.url);
  if (!(await waitForRow("item/1"))) throw new Error(sink.describeState());
  sink.kill();
  await sink.exited;
  const drop = postgres.runQuery("DROP TABLE leasehold_records; SELECT pg_sleep(3)");
  await waitUntil("the drop has its lock", 10_000, () =>
    postgres.runQuery("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"),
  );
  if (isControl) await drop;
  const sinks = Array.from({ length: SINK_COUNT }, () => startSink(cluster, postgres.url));
  await drop;
  const hasRow = await waitForRow("item/2");
  const exited = sinks.filter(({ exitCode }) => exitCode !== null);
  return {
    hasPassed: hasRow && exited.length === 0,
    message: `${exited.length} of ${SINK_COUNT} sinks exited; ${(exited[0] ?? sinks[0]).describeState()}`,
  };
});
