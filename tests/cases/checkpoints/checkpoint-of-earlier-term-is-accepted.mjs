// P1: a checkpoint of an earlier term is refused, and a drain rolls nothing back.
// A draining primary is paused for 0.4 s while it packs a commit. The next block switches its group, and the
// other executor crashes and restarts, so the paused one is promoted again. It then seals the packed checkpoints with
// the new term's height. With --control, the pause starts after the packing.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import {
  TIMEOUT,
  Transaction,
  isControl,
  runCase,
  sleep,
  waitUntil,
  withTimeout,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 60;
const ATTEMPT_COUNT = 6;
const MAX_LATE_ATTEMPT_COUNT = 20;

/** Spins until a thread of `pid` has been runnable for `durationMs` without a break. Returns false after `timeoutMs`. */
function waitUntilBusy(pid, durationMs, timeoutMs) {
  const paths = fs
    .readdirSync(`/proc/${pid}/task`)
    .map((thread) => `/proc/${pid}/task/${thread}/stat`);
  for (let start = performance.now(), idleTime = start; performance.now() - start < timeoutMs;) {
    if (!paths.some((path) => fs.readFileSync(path, "latin1").includes(") R ")))
      idleTime = performance.now();
    else if (performance.now() - idleTime > durationMs) return true;
  }
  return false;
}

async function runAttempt(isControl) {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const [primary, standby] = cluster.executors;
  const client = await cluster.connect();
  const listKeys = (index) => Array.from({ length: 4 }, (_, record) => `match/${index}/${record}`);
  const matches = await Promise.all(
    Array.from({ length: MATCH_COUNT }, async (_, index) => {
      const match = await client.delegate(`match/${index}`, {
        keys: listKeys(index),
        executor: primary.name,
        standby: true,
        checkpointIntervalMs: 400,
      });
      const transaction = new Transaction();
      for (const key of listKeys(index)) transaction.put(key, new Uint8Array(65_000));
      await (
        await match.apply(transaction)
      ).committed;
      return match;
    }),
  );
  await waitUntil("the standby", 30_000, () => matches.every((match) => match.standby));
  const changeMatches = () =>
    matches.map((match, index) => {
      const transaction = new Transaction();
      for (const key of listKeys(index))
        for (let offset = 0; offset < 65_000; offset += 8192)
          transaction.patch(key, offset, randomBytes(1));
      return match
        .apply(transaction)
        .then(({ committed }) => committed)
        .then(
          () => "committed",
          (error) => error.code,
        );
    });

  const blocks = client.watch({ prefix: "none/" });
  for (let blockCount = 1; blockCount <= 20; blockCount++) {
    await blocks.next();
    changeMatches();
    if (blockCount === 5) cluster.stopNode(primary, "SIGTERM");
    if ((await client.listLeases()).some((lease) => lease.isDraining)) break;
  }
  // The transactions are applied in this time. The packing starts with the next credit, and takes about 25 ms.
  await sleep(15);
  const isPacking = waitUntilBusy(primary.child.pid, 10, 150);
  if (isControl) await sleep(50);
  primary.child.kill("SIGSTOP");
  await sleep(30);
  await cluster.stopNode(standby, "SIGKILL");
  cluster.startNode(standby);
  // If the pause came a block late, a group has already switched and given up its draining standby.
  // The crash then hits matches without a standby, which may roll back.
  const isLate = cluster.searchLogs(/detaching the standby/, [standby]).length > 0;
  // The next credit follows the block by some milliseconds, and would seal the commit with the old height.
  await blocks.next();
  primary.child.kill("SIGCONT");
  await sleep(1000);

  const outcomes = await Promise.all(
    changeMatches().map((outcome) => withTimeout(outcome, 45_000)),
  );
  const counts = {};
  for (const outcome of outcomes.map((it) => (it === TIMEOUT ? "pending" : it)))
    counts[outcome] = (counts[outcome] ?? 0) + 1;
  const refusals = cluster.searchLogs(/refused a checkpoint/);
  const drainState = primary.child.exitCode === null ? "still runs" : "has ended";
  const stuckMatch = matches[outcomes.indexOf(TIMEOUT)];
  await stuckMatch?.revoke();
  const revokeResult = stuckMatch
    ? `; a revoke of one has isReverted = ${(await client.getDelegation(stuckMatch.number)).end.isReverted}`
    : "";
  const message = `outcomes after up to 45 s: ${JSON.stringify(counts)}; the drain ${drainState}${revokeResult}; ${refusals.length} refusals ${refusals[0]?.replace(/.*error=/, "such as: ") ?? ""}`;
  console.log(`paused while packing: ${isPacking}; ${message}`);
  client.close();
  cluster.children.forEach((child) => child.kill("SIGKILL"));
  const resolvedCount = (counts.committed ?? 0) + (isLate ? (counts.rolled_back ?? 0) : 0);
  return { hasPassed: resolvedCount === MATCH_COUNT, message, isLate };
}

await runCase({ ignoresRejections: true }, async () => {
  let result;
  for (let count = 0, lateCount = 0; count < ATTEMPT_COUNT && (result?.hasPassed ?? true);) {
    if (lateCount === MAX_LATE_ATTEMPT_COUNT) throw new Error("the pause is always late");
    result = await runAttempt(isControl);
    if (result.isLate) lateCount++;
    else count++;
  }
  return result;
});
