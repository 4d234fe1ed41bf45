// More than 16 MiB above its quota, an owner cannot close a delegation whose refund changes a 200-byte record.
// With --control, the quota is only about 1 MiB below the usage.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const writeFiller = (_, index) =>
    client.write(new Transaction().put(`filler/${index}`, new Uint8Array(65_536)));
  await Promise.all(Array.from({ length: 320 }, writeFiller));
  await client.write(new Transaction().add("wallet/ann", 100).put("pool", new Uint8Array(200)));
  const fees = [{ source: "wallet/ann", target: "pool", amount: 10 }];
  const game = await client.delegate("match/1", { keys: ["pool"], fees });
  const quota = await cluster.runJsonCommand(
    "admin",
    "quota",
    "client",
    isControl ? "19MiB" : "1MiB",
  );
  if (quota.error) throw new Error(quota.error.message);
  const error = await game.abandon().catch((it) => it);
  const balance = (await client.read(["wallet/ann"])).getInteger("wallet/ann");
  return createVerdict(
    error ? [`the close got ${error.code}, and the wallet has ${balance} of 100`] : [],
    "a close continues above the quota",
  );
});
