// A slow link to the ledger costs only time. The executor's round trip rises to 0.9 s, with no loss
// and no limit on bandwidth. Each attempt to commit 480 kB then expires during its upload, while the lease is renewed.
// With `--small` the transaction has 8 bytes and the round trip is 1.5 s, which costs the lease.
// `--control` uses a round trip of 0.2 s.
import { randomBytes } from "node:crypto";
import { TIMEOUT, Transaction, isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

const LIMIT_MS = 90000;
const isSmall = process.argv.includes("--small");

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const [executor] = cluster.executors;
  const link = await addLedgerProxies(executor);
  await cluster.startNodes();
  const client = await cluster.connect();
  const keys = Array.from({ length: 8 }, (_, index) => `terrain/${index}`);
  const game = await client.delegate("match", { keys });
  link.delayMs = (isControl ? 200 : isSmall ? 1500 : 900) / 2;
  await sleep(3000);

  const startTime = Date.now();
  const applied = await game.apply(
    keys.reduce(
      (partial, key) => partial.put(key, randomBytes(isSmall ? 1 : 60000)),
      new Transaction(),
    ),
  );
  const outcome = await withTimeout(
    applied.committed.then(
      () => "committed",
      (error) => error.code,
    ),
    LIMIT_MS,
  );
  return {
    hasPassed: outcome === "committed",
    message:
      `at a round trip of ${2 * link.delayMs} ms, the outcome after ${Date.now() - startTime} ms was ${outcome === TIMEOUT ? "none" : outcome}; ` +
      `${await cluster.getMetric(executor, "expired_commits_total")} commits expired, and ${Math.round(link.upBytes / 1000)} kB were sent`,
  };
});
