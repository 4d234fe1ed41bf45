// Usage passes a quota by at most the executors' allowances, here at most 64 MiB.
// Trigger: 300 finishes each credit 1,024 absent records. With --control, they put them under an owned prefix.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MEBIBYTE = 1 << 20;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const arena = await cluster.createPrincipal("arena", "write:arena/");
  await cluster.createPrincipal("lottery", "write:lottery/");
  const lottery = await cluster.connect({ profileName: "lottery", timeoutMs: 120_000 });
  await cluster.runCommand("admin", "quota", "lottery", "1MiB");
  await cluster.runCommand("admin", "quota", "--chain", "80MiB");

  const startMatch = (index) => {
    const [prefix, pool] = [`lottery/own/${index}/`, `lottery/pool/${index}`];
    return lottery.delegate(`draw-${index}`, {
      keys: [pool],
      prefixes: [prefix],
      transaction: new Transaction().add(pool, 1024),
    });
  };
  const matches = await Promise.all(Array.from({ length: 300 }, (_, index) => startMatch(index)));
  const resultCounts = {};
  const finishMatches = async () => {
    while (matches.length) {
      const [match, index, transaction] = [matches.pop(), matches.length, new Transaction()];
      for (let winner = 0; winner < (isControl ? 1023 : 1024); winner++) {
        if (isControl)
          transaction.put(`lottery/own/${index}/${winner}/`.padEnd(256, "x"), new Uint8Array(8));
        else
          transaction.credit(
            `lottery/pool/${index}`,
            `lottery/prize/${index}/${winner}/`.padEnd(256, "x"),
            1,
          );
      }
      const result = await match.finish(transaction).then(
        () => "committed",
        (error) => error.code,
      );
      resultCounts[result] = (resultCounts[result] ?? 0) + 1;
    }
  };
  await Promise.all(Array.from({ length: 12 }, finishMatches));

  const { principals } = await cluster.getJson("/v1/quotas");
  const usedBytes = principals.lottery.used_bytes;
  const otherResult = await arena.write(new Transaction().put("arena/1", "x")).then(
    () => "committed",
    (error) => error.code,
  );
  const summary = `a principal with a quota of 1 MiB uses ${(usedBytes / MEBIBYTE).toFixed(1)} MiB (finishes: ${JSON.stringify(resultCounts)}), and another application's first write got ${otherResult}`;
  console.log(summary);
  return createVerdict(
    usedBytes <= 65 * MEBIBYTE ? [] : [summary],
    "the principal stayed within its quota and the allowances",
  );
});
