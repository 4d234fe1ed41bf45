// docs/reference/keys.md, Retries: a repeated join says what the first did, and only `outcome_unknown` leaves the effect open.
// Each match repeats a successful join while it finishes, and again after the end. --control finishes afterwards.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const results = await Promise.all(
    Array.from({ length: 24 }, async (_, index) => {
      const [wallet, pool] = [`wallet/${index}`, `pool/${index}`];
      await client.write(new Transaction().add(wallet, 100));
      const game = await client.delegate(`match/${index}`, { keys: [pool] });
      const runJoin = () =>
        game
          .addKeys([`player/${index}`], {
            requestId: "join",
            fees: [{ source: wallet, target: pool, amount: 10 }],
          })
          .then(
            () => "succeeded",
            (error) => error.code + (error.transactionId ? "+id" : ""),
          );
      const isRepetition = index % 2 === 0;
      const codes = isRepetition ? [await runJoin()] : [];
      const pending = runJoin();
      await (isControl ? pending : sleep(index * 20).then(() => game.finish()));
      codes.push(await pending, await runJoin());
      if (isControl) await game.finish();
      return { codes, isCharged: (await client.read([wallet])).getInteger(wallet) === 90n };
    }),
  );
  const counts = {};
  for (const { codes, isCharged } of results)
    counts[`${codes} charged=${isCharged}`] = (counts[`${codes} charged=${isCharged}`] ?? 0) + 1;
  console.log(counts);
  const unknown = results.filter(
    ({ codes, isCharged }) =>
      isCharged && !codes.slice(-2).some((code) => ["succeeded", "already_added"].includes(code)),
  );
  return {
    hasPassed: unknown.length === 0,
    message: `${unknown.length} of ${results.length} charged joins were confirmed by neither of their last two calls`,
  };
});
