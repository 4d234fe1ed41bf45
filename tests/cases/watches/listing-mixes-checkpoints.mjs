// A listing must have each delegation's records as of one checkpoint. A match moves an amount between two
// wallets, which lie on different pages of `leasehold list`. With --control both are on the first page.
// --typescript lists with that SDK.
import { BINARY, Transaction, isControl, runCase, runProgram, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const formatKey = (index) => `wallet/${String(index).padStart(5, "0")}`;
  const createBatch = (batch) =>
    Array.from({ length: 1000 }).reduce(
      (partial, _, index) => partial.add(formatKey(batch * 1000 + index), 1e6),
      new Transaction(),
    );
  await Promise.all([0, 1, 2, 3, 4].map((batch) => client.write(createBatch(batch))));
  const keys = [formatKey(0), formatKey(isControl ? 1 : 4999)];
  const game = await client.delegate("match/1", { keys });
  const timer = setInterval(
    () => game.apply(new Transaction().transfer(...keys, 1)).catch(() => {}),
    100,
  );
  const sumBalances = async () => {
    let total = 0n;
    if (process.argv.includes("--typescript")) {
      for await (const page of client.listRecords("wallet/"))
        for (const key of page.keys) total += page.getInteger(key);
      return total;
    }
    const options = ["--limit", "10000", "--integer", "--json", "--profile", cluster.profilePath];
    const { stdout } = await runProgram(BINARY, ["list", "wallet/", ...options], {
      maxBuffer: 1e8,
    });
    return JSON.parse(stdout).records.reduce((sum, { integer }) => sum + BigInt(integer), total);
  };
  const totals = [];
  for (const deadline = performance.now() + 30_000; performance.now() < deadline; await sleep(10))
    totals.push(await sumBalances());
  clearInterval(timer);
  const wrongTotals = totals.filter((total) => total !== 5_000_000_000n);
  return {
    hasPassed: wrongTotals.length === 0,
    message: `${wrongTotals.length} of ${totals.length} listings have a total other than 5000000000 ${wrongTotals.slice(0, 3).join(" ")}`,
  };
});
