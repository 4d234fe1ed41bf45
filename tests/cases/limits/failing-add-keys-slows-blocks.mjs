// P4: records are writable within 15 s of their executor's failure, also under overload.
// Two principals keep 12 `add_keys` in flight. Each has 128 refunds and 95,000 transfers, and fails at its first operation,
// so it uses no budget. With --control, the same requests have no refunds.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { join } from "node:path";
import { BINARY, Transaction, connect, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.delegate("first", { keys: ["arena/1"], executor: "executor-1" });
  const [seat, wallet] = ["shop/seat", "shop/wallet"].map((key) => key.padEnd(256, "x"));
  const transaction = new Transaction();
  for (let index = 0; index < 95_000; index++) transaction.transfer(wallet, seat, 1);
  const refunds = Array(isControl ? 0 : 128).fill({ source: seat, target: wallet, amount: 2 });
  const profiles = [];
  for (const name of ["shop-a", "shop-b"]) {
    const publicKey = execFileSync(
      BINARY,
      ["key", "generate", join(cluster.directory, "keys", `${name}.key`)],
      { encoding: "utf8" },
    );
    await cluster.runCommand(
      "admin",
      "principal",
      "grant",
      name,
      "write:shop/",
      "--key",
      publicKey.trim(),
    );
    profiles.push(join(cluster.directory, `${name}.toml`));
    fs.writeFileSync(
      profiles.at(-1),
      fs.readFileSync(cluster.profilePath, "utf8").replace("client.key", `${name}.key`),
    );
  }
  const resultCounts = {};
  let isRunning = true;
  for (let worker = 0; worker < 12; worker++) {
    const match = await (
      await connect(profiles[worker % 2])
    ).delegate(`shop/${worker}`, { keys: [`shop/${worker}`], executor: "executor-2" });
    (async () => {
      for (; isRunning; await sleep(20)) {
        const code = await match.addKeys([seat], { transaction, refunds }).then(
          () => "success",
          (error) => error.code ?? error.message,
        );
        resultCounts[code] = (resultCounts[code] ?? 0) + 1;
      }
    })();
  }
  await sleep(6000);
  const getJson = async (path) => (await fetch(`${cluster.voters[0].http}${path}`)).json();
  const [start, startHeight] = [Date.now(), (await getJson("/v1/status")).height];
  await cluster.stopNode(cluster.getNode("executor-1"), "SIGKILL");
  const isLocked = async () =>
    (await getJson("/v1/records?key=arena/1&min_height=0")).records?.[0].delegation !== null;
  while ((await isLocked()) && Date.now() - start < 90_000) await sleep(100);
  const [lockedMs, blockCount] = [
    Date.now() - start,
    (await getJson("/v1/status")).height - startHeight,
  ];
  isRunning = false;
  return {
    hasPassed: lockedMs <= 15_000,
    message: `the records stayed locked for ${lockedMs} ms, at ${Math.round(lockedMs / blockCount)} ms per block; add_keys got ${JSON.stringify(resultCounts)}`,
  };
});
