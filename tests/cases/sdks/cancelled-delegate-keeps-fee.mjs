// A `delegate` that times out or is cancelled leaves no fee and no lock behind, although its executor is healthy.
// A C and a C# program give up four such calls. Another process repeats one of them, and must keep that match.
// With --control it repeats all four.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { once } from "node:events";
import { compileProgram } from "../support/c-program.mjs";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { compileAssembly } from "../support/dotnet.mjs";

const NAMES = ["c/release", "c/timeout", "c/unpolled", "csharp"];

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "cancelled-delegate-keeps-fee.c");
  const source = new URL("cancelled-delegate-keeps-fee.cs", import.meta.url);
  const assembly = await compileAssembly(cluster, source);
  await client.write(new Transaction().add("wallet", 100));
  const startProgram = async ([command, ...options]) => {
    const stdio = ["pipe", "pipe", "inherit"];
    const child = spawn(command, [...options, cluster.profilePath], { stdio });
    const signal = AbortSignal.timeout(30_000);
    const [line] = await once(createInterface(child.stdout), "line", { signal });
    if (line !== "cancelled") throw new Error(`${command} printed ${line}`);
    return child;
  };
  const children = await Promise.all([[program], ["dotnet", assembly]].map(startProgram));
  await sleep(2000);
  const readBalance = async () => (await client.read(["wallet"])).getInteger("wallet");
  if ((await readBalance()) !== 60n) throw new Error("a call has charged no fee");

  const repeatedNames = isControl ? NAMES : NAMES.slice(0, 1);
  const games = await Promise.all(repeatedNames.map((name) => client.attach(name)));
  await sleep(35_000);
  await Promise.all(games.map((game) => game.apply(new Transaction())));
  const [records, balance] = [await client.read(NAMES), await readBalance()];
  const lockedNames = NAMES.filter((name) => records.getDelegation(name));
  for (const child of children) child.stdin.end();
  return {
    hasPassed:
      balance === BigInt(100 - 10 * repeatedNames.length) &&
      `${lockedNames}` === `${repeatedNames}`,
    message: `the wallet has ${balance} of 100, and the locked matches are ${lockedNames}`,
  };
});
