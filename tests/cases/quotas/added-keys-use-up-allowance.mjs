// The ledger has already charged added records, and the executor counts them again as uncommitted growth.
// A transaction that adds 100 bytes is then refused, although a third of the quota is free.
// With `--control`, the delegation has the same records from its start.
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  await cluster.runCommand("admin", "quota", "client", "640KiB");
  const client = await cluster.connect();
  const keys = Array.from({ length: 7 }, (_, index) => `inventory/${index}`);
  await Promise.all(
    keys.map((key) => client.write(new Transaction().put(key, new Uint8Array(60_000)))),
  );
  const game = await client.delegate("match", { keys: ["unit", ...(isControl ? keys : [])] });
  let hasCheckpoint = false;
  const beforeJoin = await game.apply(new Transaction().put("unit", new Uint8Array(1)));
  beforeJoin.committed.then(() => (hasCheckpoint = true));
  if (!isControl) await startJoin(game, keys);
  const error = await game.apply(new Transaction().put("unit", new Uint8Array(100))).then(
    () => null,
    (it) => it,
  );
  if (!isControl && hasCheckpoint) reportMissedTrigger("a checkpoint preceded the put");
  const direct = await client.write(new Transaction().put("other", new Uint8Array(60_000))).then(
    () => "succeeds",
    (it) => it.code,
  );
  return {
    hasPassed: error === null,
    message: `a put of 100 bytes: ${error?.message ?? "applied"}; a direct write of 60,000 bytes: ${direct}`,
  };
});
