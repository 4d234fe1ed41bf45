// Bug 373 in the other SDKs, and with the exit of the process. A C, a C#, a Python and a TypeScript program each
// give up a `delegate` with a fee, close their client, and end. Once all have exited, every fee must be back.
// With --control, this script attaches to the matches, which must then keep their fees.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { fileURLToPath } from "node:url";
import { compileProgram } from "../support/c-program.mjs";
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { compileAssembly } from "../support/dotnet.mjs";
import { PYTHON_ENVIRONMENT } from "../support/python.mjs";

const NAMES = ["c/release", "c/timeout", "c/unpolled", "csharp", "python", "typescript"];
const TYPESCRIPT_PROGRAM = `
  import { Transaction } from "./clients/typescript/dist/index.js";
  import { connect } from "./clients/typescript/dist/node.js";
  const client = await connect(process.argv[1]);
  await client.write(new Transaction().put("other", "value"));
  const fees = [{ source: "wallet", target: "typescript", amount: 10 }];
  const call = client.delegate("typescript", { keys: ["typescript"], fees });
  setTimeout(() => client.close(), 100);
  await call.catch(() => undefined);`;

await runCase({ timeoutMs: 170_000 }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const program = await compileProgram(cluster, "cancelled-delegate-keeps-fee.c");
  const source = new URL("cancelled-delegate-keeps-fee.cs", import.meta.url);
  const commands = [
    [program],
    ["dotnet", await compileAssembly(cluster, source)],
    ["python3", fileURLToPath(import.meta.url).replace(/\.mjs$/, ".py")],
    [process.execPath, "--input-type=module", "--eval", TYPESCRIPT_PROGRAM],
  ];
  await client.write(new Transaction().add("wallet", 100));
  const exits = commands.map(async ([command, ...options]) => {
    const settings = { env: PYTHON_ENVIRONMENT, stdio: ["ignore", "ignore", "inherit"] };
    const [code] = await once(spawn(command, [...options, cluster.profilePath], settings), "exit");
    if (code !== 0) throw new Error(`${command} exited with ${code}`);
  });
  const games = NAMES.map(async (name) => {
    await waitUntil(`the match ${name}`, 60_000, () => client.getDelegation(name), {
      retriesErrors: true,
    });
    return isControl && client.attach(name);
  });
  await Promise.all([...exits, ...games]);
  const records = await client.read(["wallet", ...NAMES]);
  const lockedNames = NAMES.filter((name) => records.getDelegation(name));
  const expectedNames = isControl ? NAMES : [];
  const balance = records.getInteger("wallet");
  return {
    hasPassed:
      balance === BigInt(100 - 10 * expectedNames.length) &&
      `${lockedNames}` === `${expectedNames}`,
    message: `the wallet has ${balance} of 100, and the locked matches are [${lockedNames}]`,
  };
});
