// add_keys takes the presence of any of its keys on the executor for its own success. If the
// executor declines Ann's join, and Bob's join takes the same seat next, both calls succeed.
// With --control, Bob joins only after Ann's call has returned.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const ROUND_COUNT = 8;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const wrongRounds = [];
  for (let round = 0; round < ROUND_COUNT; round++) {
    const [pool, seat, ann, bob] = ["pool", "seat", "wallet/ann", "wallet/bob"].map(
      (key) => `${round}/${key}`,
    );
    await client.write(new Transaction().add(ann, 100).add(bob, 100));
    const game = await client.delegate(`match/${round}`, {
      keys: [pool],
      prefixes: [`${round}/unit/`],
      checkpointIntervalMs: 60_000,
    });
    // The applied state has capacity for one more key. Ann adds two, and Bob one.
    const units = Array.from({ length: 1022 }, (_, index) => `${round}/unit/${index}`);
    await game.apply(
      units.reduce((transaction, key) => transaction.put(key, "x"), new Transaction()),
    );
    const join = (keys, wallet) =>
      game
        .addKeys(keys, {
          transaction: new Transaction().put(seat, wallet),
          fees: [{ source: wallet, target: pool, amount: 10 }],
        })
        .then(
          () => "success",
          (error) => error.code,
        );

    const annResult = join([seat, `${round}/bag/ann`], ann);
    if (isControl) await annResult;
    else
      await waitUntil("Ann's lock", 30_000, async () =>
        (await client.read([seat])).getDelegation(seat),
      );
    const attempts = [];
    let hasBobJoined = false;
    for (let count = 0; count < 50 && !hasBobJoined; count++, await sleep(100)) {
      attempts.push(join([seat], bob).then((result) => (hasBobJoined ||= result === "success")));
    }
    await Promise.all(attempts);
    const result = await annResult;
    await game.finish();
    const records = await client.read([ann, bob, pool, seat]);
    const balances = [ann, bob, pool].map((key) => `${key}=${records.getInteger(key)}`).join(" ");
    console.log(`Ann's call: ${result}; ${balances}; the seat has ${records.getText(seat)}`);
    if (result === "success" && records.getInteger(ann) === 100n) wrongRounds.push(round);
  }
  return createVerdict(
    wrongRounds.length
      ? [`${wrongRounds.length} of ${ROUND_COUNT} declined and refunded joins returned success`]
      : [],
    "every refunded join gets join_refunded",
  );
});
