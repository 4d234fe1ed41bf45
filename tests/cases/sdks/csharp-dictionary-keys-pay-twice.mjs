// KEY-5: a request that changes a balance runs once per name, and a repetition charges nothing.
// 3 C# processes, as after restarts, repeat one `AddKeysAsync` with a fee of 10 and the `Keys` of one `ImmutableDictionary`.
// The keys leave the match after each. The wallet must pay once. --control passes an array.
import { Transaction, isControl, runCase, runProgram } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { compileAssembly } from "../support/dotnet.mjs";

const KEYS = Array.from({ length: 8 }, (_, index) => `ann/${index}`);

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const source = new URL("csharp-dictionary-keys-pay-twice.cs", import.meta.url);
  const assembly = await compileAssembly(cluster, source);
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet", 100));
  const game = await client.delegate("match", { keys: ["pool"] });
  for (let index = 0; index < 3; index++) {
    const mode = isControl ? "control" : "trigger";
    await runProgram("dotnet", [assembly, cluster.profilePath, mode, ...KEYS]);
    if ((await game.read()).keys.includes(KEYS[0])) await game.releaseKeys(KEYS);
  }
  await game.finish();
  const wallet = (await client.read(["wallet"])).getInteger("wallet");
  return { hasPassed: wallet === 90n, message: `the wallet has ${wallet} of 100` };
});
