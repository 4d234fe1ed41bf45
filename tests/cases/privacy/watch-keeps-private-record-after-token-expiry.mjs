// A watched copy equals a read at each event's height, or the watch fails.
// Trigger: a player's token expires during its watch. With --control, it stays valid.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const match = await owner.delegate("match", { prefixes: ["hand/"], privatePrefixes: ["hand/"] });
  await (
    await match.apply(new Transaction().put("hand/ann/ace", "1"))
  ).committed;
  const token = match.issueToken(1, {
    rules: [{ allow: "put", prefixes: ["hand/ann/"] }],
    mayReadPrivate: true,
    validityMs: isControl ? 600_000 : 4000,
  });
  const listing = await cluster.getJson("/v1/records/list?prefix=hand/", token);
  const keys = new Set(listing.records.map(({ key }) => key));
  if (keys.size !== 1) throw new Error("the token cannot list the record");
  let [height, hasFailed] = [0, false];
  await cluster.openEventStream(
    `/v1/records/watch?prefix=hand/&after=${listing.height}`,
    token,
    (name, block) => {
      if (name !== "block") return (hasFailed = true);
      for (const { key, value } of block.records) value === null ? keys.delete(key) : keys.add(key);
      height = block.height;
    },
  );
  await sleep(7000);
  await (
    await match.apply(new Transaction().delete("hand/ann/ace").put("hand/bob/ace", "1"))
  ).committed;
  await match.finish();
  const final = await cluster.getJson("/v1/records/list?prefix=hand/", token);
  await waitUntil(
    "the watch passes the outcome",
    20_000,
    () => hasFailed || height > final.height + 2,
  );
  const [actual, expected] = [[...keys].sort(), final.records.map(({ key }) => key)].map(String);
  return createVerdict(
    hasFailed || actual === expected
      ? []
      : [
          `after the outcome the copy has [${actual}], a read has [${expected}], and the watch reported no error`,
        ],
    "the watched copy equals a read, or the watch fails",
  );
});
