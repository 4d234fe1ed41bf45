// P5: the path from the executor to the voters closes each connection after 16 kB. A checkpoint of 240 kB must commit,
// and a small match on the same executor must keep committing meanwhile. --control closes no connection.
import { randomBytes } from "node:crypto";
import { checkNoLoss, startMatches } from "../support/bridge-matches.mjs";
import { Transaction, getOption, getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

const [MAX_UPLOAD_S, MAX_COMMIT_GAP_S] = [70, 5];

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  const link = await addLedgerProxies(cluster.executors[0]);
  await cluster.startNodes();
  const client = await cluster.connect();
  const [small] = await startMatches(client, { count: 1, valueBytes: 8, intervalMs: 200 });
  const keys = Array.from({ length: 4 }, (_, index) => `large/${index}`);
  const large = await client.delegate("large", { keys, autoResume: false });
  await sleep(2000);

  if (!isControl) link.maxUpBytes = getOption("max-bytes", 16_000);
  const write = keys.reduce((all, key) => all.put(key, randomBytes(60_000)), new Transaction());
  let outcome;
  (await large.apply(write)).committed.then(
    () => (outcome = "committed"),
    (error) => (outcome = error.code),
  );
  const startTime = getTime();
  let [committedCount, commitTime, maxGapSeconds] = [0, startTime, 0];
  for (; !outcome && getTime() < startTime + MAX_UPLOAD_S; await sleep(100)) {
    if (small.committedCount > committedCount)
      [committedCount, commitTime] = [small.committedCount, getTime()];
    maxGapSeconds = Math.max(maxGapSeconds, getTime() - commitTime);
  }
  const seconds = getTime() - startTime;
  const { hasPassed, message } = await checkNoLoss([small], 10_000);
  return {
    hasPassed:
      hasPassed &&
      small.ends.length === 0 &&
      outcome === "committed" &&
      maxGapSeconds <= MAX_COMMIT_GAP_S,
    message: `the large checkpoint is ${outcome ?? "pending"} after ${seconds.toFixed(1)} s; the small match waited up to ${maxGapSeconds.toFixed(1)} s for a commit; ${message}`,
  };
});
