// An abandoned match's outcome must not name a private key that its owner has locked again.
// 1. A match with a `public` list adds a key, which is therefore private.
// 2. It is revoked, and its owner delegates that key to another match, in which it is private too.
// 3. An anonymous reader of the first match and of the outcomes must not see the key.
// With --control a private prefix makes the key private.
import { Transaction, createVerdict, formatJson, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const PRIVATE_KEY = "hand/ann/ace-of-spades";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const owner = await cluster.connect();
  const privacy = isControl ? { privatePrefixes: ["hand/"] } : { public: ["table"] };
  const game = await owner.delegate("first", { keys: ["table"], ...privacy });
  await game.addKeys([PRIVATE_KEY]);
  const applied = await game.apply(new Transaction().put(PRIVATE_KEY, "held"));
  await applied.committed;
  await game.revoke();
  await owner.waitUntilWritable([PRIVATE_KEY]);
  await owner.delegate("second", { keys: ["table", PRIVATE_KEY], ...privacy });

  const violations = [];
  for (const path of [
    "/v1/records/list?prefix=hand/",
    `/v1/delegations/${game.number}`,
    `/v1/outcomes?owner=${await owner.getOwnerId()}`,
  ]) {
    const response = await cluster.getJson(path);
    if (response.status !== 200) throw new Error(`${path} answered ${formatJson(response)}`);
    if (formatJson(response).includes(PRIVATE_KEY)) violations.push(`${path} names ${PRIVATE_KEY}`);
  }
  return createVerdict(violations, "no response names the private key");
});
