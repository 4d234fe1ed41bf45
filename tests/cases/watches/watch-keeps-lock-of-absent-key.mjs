// A watch reports why a credit is held. The target is absent, under an owned prefix.
// The match is revoked and resumed. With --control, the target is present.
import {
  Transaction,
  createVerdict,
  formatJson,
  isControl,
  runCase,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const key = "match/1/prize";
  await client.write(new Transaction().add("wallet/ann", 100).add(isControl ? key : "other", 1));
  const match = await client.delegate("match/1", { prefixes: ["match/1/"] });
  const describeRecord = (records) =>
    formatJson({
      lock: records.getDelegation(key)?.number ?? null,
      hold: records.getCreditHold(key),
    });
  let [watched, watchedHeight] = [undefined, await client.getHeight()];
  (async () => {
    for await (const { height, records } of client.watch({ prefix: "match/" }, watchedHeight)) {
      if (records.keys.includes(key)) watched = describeRecord(records);
      watchedHeight = height;
    }
  })().catch(() => {});
  const violations = [];
  async function compareWithRead(event) {
    const records = await client.read([key]);
    await waitUntil("the watch passes the read", 30_000, () => watchedHeight > records.height);
    if (watched !== describeRecord(records))
      violations.push(
        `after ${event} the watch has ${watched}, and a read ${describeRecord(records)}`,
      );
  }
  await client.write(new Transaction().credit("wallet/ann", key, 3));
  await compareWithRead("the credit");
  await match.revoke();
  await compareWithRead("the revoke");
  await match.resume();
  await compareWithRead("the resume");
  return createVerdict(violations, "the watch agrees with reads");
});
