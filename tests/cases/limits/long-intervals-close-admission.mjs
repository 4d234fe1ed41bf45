// New delegations are refused only while the ledger is overloaded.
// On a chain of 200 writes/s, 900 matches each change 128 KiB once, and have a checkpoint interval of one hour.
// The ledger is then idle. With --control, they change 1 KiB.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const isFullScale = process.argv.includes("--default-budget");
  const [matchCount, recordCount] = isFullScale ? [2000, 8] : [900, 2];
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  if (!isFullScale)
    editToml(cluster.genesisPath, (genesis) => (genesis.parameters.budget.writes_per_s = 200));
  await cluster.startNodes();
  const client = await cluster.connect();
  const listKeys = (index) =>
    Array.from({ length: recordCount }, (_, record) => `slow/${index}/${record}`);
  const matches = await Promise.all(
    Array.from({ length: matchCount }, (_, index) =>
      client.delegate(`slow/${index}`, {
        keys: listKeys(index),
        checkpointIntervalMs: 3_600_000,
        durationMs: 7_200_000,
      }),
    ),
  );
  for (const [index, match] of matches.entries()) {
    const transaction = new Transaction();
    for (const key of listKeys(index)) transaction.put(key, randomBytes(isControl ? 512 : 65_000));
    await match.apply(transaction);
  }
  await sleep(5000);
  const other = await cluster.connect({ timeoutMs: 30_000 });
  const result = await other.delegate("game/1", { keys: ["game/1"] }).then(
    () => "success",
    (error) => `${error.code}: ${error.message}`,
  );
  const committedCount = (await client.listDelegations()).filter(
    (info) => info.committedSequence > 0,
  ).length;
  return {
    hasPassed: result === "success",
    message: `after ${committedCount} checkpoints of the ${matchCount} matches, a new delegation got ${result}`,
  };
});
