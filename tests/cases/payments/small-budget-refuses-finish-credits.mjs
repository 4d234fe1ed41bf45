// A transaction may have 1,024 credits and 60% of a block, which is 24 KiB at 25 writes/s.
// A match of one 8-byte pool pays 50 wallets, in a finish of about 1 KB. With --control, the budget is 2,000 writes/s.
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const [writesPerS, creditCount] = [
    Number(process.env.WRITES_PER_S ?? 25),
    Number(process.env.CREDIT_COUNT ?? 50),
  ];
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  if (!isControl)
    editToml(
      cluster.genesisPath,
      (genesis) => (genesis.parameters.budget.writes_per_s = writesPerS),
    );
  await cluster.startNodes();
  const client = await cluster.connect();
  const match = await client.delegate("match", {
    keys: ["pool"],
    transaction: new Transaction().add("pool", 10_000),
  });
  const payout = new Transaction();
  for (let index = 0; index < creditCount; index++)
    payout.credit("pool", `wallet/player-${index}`, 1);
  const result = await match.finish(payout).then(
    () => "success",
    (error) => `${error.code}: ${error.message}`,
  );
  return {
    hasPassed: result === "success",
    message: `a finish with ${creditCount} credits got ${result}`,
  };
});
