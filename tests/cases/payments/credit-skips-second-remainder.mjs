// A match's remainder goes to a tournament's temporary pool, whose remainder goes to a treasury.
// A credit to the match's pool is redirected only once, and outlasts the tournament's deletion.
// With --control, the credit names the tournament's pool.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/fan", 100));
  const startMatch = (name, target) =>
    client.delegate(name, {
      temporary: [`${name}/`],
      remainders: [{ prefix: `${name}/pool`, target }],
    });
  const tournament = await startMatch("tournament", "treasury");
  const match = await startMatch("match", "tournament/pool");
  await client.write(
    new Transaction().credit("wallet/fan", isControl ? "tournament/pool" : "match/pool", 10),
  );
  await match.finish();
  await tournament.finish();
  const records = await client.read(["treasury", "tournament/pool"]);
  const [treasury, pool] = records.keys.map((key) => records.getInteger(key));
  return createVerdict(
    treasury === 10n
      ? []
      : [`after both outcomes the treasury has ${treasury}, and the temporary pool has ${pool}`],
    "the credit reaches the last remainder's target",
  );
});
