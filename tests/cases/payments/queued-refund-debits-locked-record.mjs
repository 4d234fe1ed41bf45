// A queued refund whose source is absent under the ended delegation's prefix has no lock. The next
// delegation of that prefix starts, and the refund then debits its record and replaces its lock.
// With --control, the old match ends alone, so that its refund is not queued.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const OTHER_MATCH_COUNT = 400;
const STAKE = "table/7/stake/cy";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/cy", 100).add("bank", 1_000_000));
  const others = await Promise.all(
    Array.from({ length: OTHER_MATCH_COUNT }, (_, index) => {
      const fees = Array(128).fill({ source: "bank", target: `p/${index}`, amount: 1 });
      return client.delegate(`other/${index}`, { keys: [`p/${index}`], fees });
    }),
  );

  // Cy joins late with a stake of 10, loses it to the pool, and the empty record is deleted.
  const fees = [{ source: "wallet/cy", target: STAKE, amount: 10 }];
  const oldMatch = await client.delegate("round/1", { keys: ["pool/7"], prefixes: ["table/7/"] });
  await oldMatch.addKeys(["player/cy"], { fees });
  await (
    await oldMatch.apply(new Transaction().transfer(STAKE, "pool/7", 10).delete(STAKE))
  ).committed;

  const ending = isControl ? [oldMatch] : [...others, oldMatch];
  await Promise.all(ending.map((match) => match.revoke()));
  const abandoned = ending.map((match) => match.abandon());
  await abandoned.at(-1);
  const newMatch = await client.delegate("round/2", {
    keys: ["prize/7"],
    prefixes: ["table/7/"],
    fees,
  });
  await Promise.all(abandoned);
  const isSettled = async () =>
    isControl || (await client.read(["bank"])).getInteger("bank") === 1_000_000n;
  await waitUntil("all refunds have run", 30_000, isSettled);
  await sleep(1000);

  const violations = [];
  const locked = await client.read([STAKE]);
  const isActive = (await client.getDelegation("round/2")).end === null;
  console.log(
    `round/2 active=${isActive}, ${STAKE}=${locked.getInteger(STAKE)}, lock=${JSON.stringify(locked.getDelegation(STAKE))}`,
  );
  await client.write(new Transaction().add(STAKE, 0)).then(
    () =>
      violations.push(
        `the ledger accepted a direct write to ${STAKE}, which active delegation ${newMatch.number} holds`,
      ),
    (error) => console.log(`direct write: ${error.code}`),
  );
  await newMatch.finish(
    new Transaction().transfer(STAKE, "prize/7", 10).put(STAKE, new Uint8Array(9)),
  );
  await sleep(1000);
  const keys = ["wallet/cy", STAKE, "pool/7", "prize/7"];
  const records = await client.read(keys);
  const total = keys.reduce(
    (sum, key) => sum + records.getInteger(key) + records.getHeldCredit(key),
    0n,
  );
  console.log(keys.map((key) => `${key}=${records.getInteger(key)}`).join(" "));
  if (total !== 100n) violations.push(`the total is ${total}, expected 100`);
  const length = records.getValue(STAKE)?.length;
  if (length !== 9)
    violations.push(`the committed value of ${STAKE} has 9 bytes, and the ledger has ${length}`);
  return createVerdict(violations, "the old refund leaves the new match's record alone");
});
