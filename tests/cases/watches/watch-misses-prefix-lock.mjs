// docs/reference/http-api.md, Event streams: a watch has "the records whose value or lock changed".
// A match that owns a prefix deletes a record and finishes. With --control it lists the key instead.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const KEY = "match/7/unit/1";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().put(KEY, "archer"));
  let copy = await client.read([KEY]);
  const game = await client.delegate(
    "match-7",
    isControl ? { keys: [KEY] } : { prefixes: ["match/7/"] },
  );
  await (
    await game.apply(new Transaction().delete(KEY))
  ).committed;
  await game.finish();
  const actual = await client.read([KEY]);
  for await (const { height, records } of client.watch({ prefix: KEY }, copy.height)) {
    if (records.keys.includes(KEY)) copy = records;
    if (height >= actual.height + 5) break;
  }
  const [copyLock, actualLock] = [copy, actual].map(
    (records) => records.getDelegation(KEY)?.number ?? null,
  );
  return createVerdict(
    copyLock === actualLock
      ? []
      : [
          `after the finish, the copy's delegation of ${KEY} is ${copyLock}, and a read's is ${actualLock}`,
        ],
    "the copy has the lock that a read has",
  );
});
