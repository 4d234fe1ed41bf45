// Conservation: a sole writer sets the pool to the value that it has just read, while `addKeys` pays fees into it.
// --control guards each put with the record's version.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet", 1000).add("pool", 50));
  const game = await client.delegate("match", { keys: ["pool"], subscribe: true });
  let isRunning = true;
  const writer = (async () => {
    for (let count = 0; isRunning && count < 5000; count++) {
      const state = await game.read();
      const value = new Uint8Array(new BigUint64Array([state.getInteger("pool")]).buffer);
      const transaction = isControl
        ? new Transaction().expectUnchanged(state, ["pool"])
        : new Transaction();
      await sleep(10);
      await game.apply(transaction.put("pool", value)).catch(() => {});
    }
  })();
  for (let index = 0; index < 10; index++)
    await game.addKeys([`player/${index}`], {
      fees: [{ source: "wallet", target: "pool", amount: 10 }],
    });
  isRunning = false;
  await writer;
  await game.finish();
  const records = await client.read(["wallet", "pool"]);
  const total =
    records.getInteger("wallet") + records.getInteger("pool") + records.getHeldCredit("pool");
  return { hasPassed: total === 1050n, message: `the total is ${total}, expected 1050` };
});
