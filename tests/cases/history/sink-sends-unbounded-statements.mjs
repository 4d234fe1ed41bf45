// SNK-2: no statement of a sink grows with its table, and the role's `statement_timeout` does not apply.
//
// 1. A sink loads 12,000 records. Then triggers refuse each statement of over 5,000 rows, and delay the others beyond
//    the role's `statement_timeout`. The control has no triggers.
// 2. The position is cleared, and the sink must replace the rows within 40 s.
import { Transaction, isControl, pollUntil, runCase } from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

const [WRITE_COUNT, KEYS_PER_WRITE] = [12, 1000];

await runCase({ timeoutMs: 150_000 }, async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  for (let write = 0; write < WRITE_COUNT; write++) {
    const transaction = new Transaction();
    for (let index = 0; index < KEYS_PER_WRITE; index++)
      transaction.put(`item/${write}/${index}`, "x");
    await client.write(transaction);
  }
  const firstSink = startSink(cluster, postgres.url);
  if (!(await postgres.pollForRow("item/0/0", "x", 60_000)))
    throw new Error(firstSink.describeState());
  firstSink.kill("SIGKILL");
  await firstSink.exited;

  const createTrigger = (
    event,
    rows,
  ) => `CREATE TRIGGER limit_${event} AFTER ${event} ON leasehold_records
    REFERENCING ${rows} TABLE AS changed EXECUTE FUNCTION limit_statement();`;
  if (!isControl)
    await postgres.runQuery(`CREATE FUNCTION limit_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        ASSERT (SELECT count(*) FROM changed) <= 5000, 'the statement has over 5,000 rows';
        PERFORM pg_sleep(0.6); RETURN NULL; END $$;
      ${createTrigger("DELETE", "OLD")} ${createTrigger("INSERT", "NEW")}`);
  await postgres.runQuery(`UPDATE leasehold_records_position SET height = NULL;
    UPDATE leasehold_records SET value = 'stale';
    CREATE ROLE limited LOGIN IN ROLE sink; ALTER ROLE limited SET statement_timeout = 500`);
  const sink = startSink(cluster, postgres.url.replace("sink@", "limited@"));
  const countRows = () =>
    postgres.runQuery("SELECT count(*), min(value::text) FROM leasehold_records");
  const isLoaded = async () => (await countRows()) === `${WRITE_COUNT * KEYS_PER_WRITE}|\\x78`;
  const hasPassed = Boolean(await pollUntil(40_000, isLoaded, { intervalMs: 200 }));
  return { hasPassed, message: `the table has ${await countRows()}: ${sink.describeState()}` };
});
