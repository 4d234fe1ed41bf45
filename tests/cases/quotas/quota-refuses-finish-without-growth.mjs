// At a quota, only growth is refused.
// Trigger: at a full quota, a finish pays 100 wallets that exist. With --control, it pays 10.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const wallets = Array.from({ length: 100 }, (_, index) => `wallet/${index}`);
  await owner.write(
    wallets.reduce((it, key) => it.add(key, 1), new Transaction().add("pool", 100)),
  );
  const match = await owner.delegate("match", { keys: ["pool"] });
  await Promise.all(
    Array.from({ length: 20 }, (_, index) =>
      owner.write(new Transaction().put(`fill/${index}`, new Uint8Array(60_000))),
    ),
  );
  await cluster.runCommand("admin", "quota", "--default", "1MiB");
  await sleep(6000);
  const credits = wallets
    .slice(0, isControl ? 10 : 100)
    .reduce((it, key) => it.credit("pool", key, 1), new Transaction());
  return createVerdict(
    await match.finish(credits).then(
      () => [],
      (error) => [`the finish got ${error.code}: ${error.message}`],
    ),
    "a finish that grows nothing succeeds at a full quota",
  );
});
