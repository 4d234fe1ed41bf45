// Usage passes a limit by at most the allowances, here 64 MiB. Under a quota of 64 MiB, the first executor's
// matches grow by its allowance, three quarters of the free bytes. The second executor then gains as many
// matches, and gets half of the same free bytes, since slow uplinks delay the first one's checkpoints.
// Direct writes fill the quota, the uplinks recover, and all growth commits.
// `--control` starts all matches before any grows, so that the allowances are not divided again.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

const [MIB, LIMIT_MIB, ALLOWANCE_MIB] = [2 ** 20, 64, 64];
const [MATCH_COUNT, RECORD_COUNT, VALUE_BYTES] = [110, 8, 60_000];
const SLOW_BYTES_PER_S = 32_000;

function createGrowth(prefix) {
  const transaction = new Transaction();
  for (let index = 0; index < RECORD_COUNT; index++)
    transaction.put(`${prefix}/${index}`, randomBytes(VALUE_BYTES));
  return transaction;
}

function ignoreQuotaError(error) {
  if (error.code !== "quota_exceeded") throw error;
}

/** The ledger answers `overloaded` if only allowances keep a write from fitting. */
function ignoreCapacityError(error) {
  if (error.code !== "overloaded" || !error.message.includes("allowances")) ignoreQuotaError(error);
}

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  const links = await Promise.all(cluster.executors.map((it) => addLedgerProxies(it)));
  await cluster.startNodes();
  const client = await cluster.connect();
  await cluster.runCommand("admin", "quota", "--default", `${LIMIT_MIB}MiB`);

  const startMatches = ({ name: executor }) =>
    Promise.all(
      Array.from({ length: MATCH_COUNT }, async (_, index) => {
        const name = `${executor}-${index}`;
        const options = { prefixes: [`${name}/`], executor, checkpointIntervalMs: 60_000 };
        return { name, match: await client.delegate(name, options) };
      }),
    );
  const commits = [];
  const growMatches = async (matches, link) => {
    // The executor receives its current allowance with this commit.
    const [{ name, match }] = matches;
    const { committed } = await match.apply(new Transaction().put(`${name}/0`, "x"));
    match.requestCheckpoint();
    await committed;
    link.upBytesPerS = SLOW_BYTES_PER_S;
    const results = await Promise.all(
      matches.map(({ name, match }) => match.apply(createGrowth(name)).catch(ignoreQuotaError)),
    );
    const applied = results.filter(Boolean);
    commits.push(...applied.map((it) => it.committed));
    return ((applied.length * RECORD_COUNT * VALUE_BYTES) / MIB).toFixed(1);
  };

  const matchLists = [];
  if (isControl) matchLists.push(...(await Promise.all(cluster.executors.map(startMatches))));
  const appliedMib = [];
  for (const [index, executor] of cluster.executors.entries()) {
    matchLists[index] ??= await startMatches(executor);
    appliedMib.push(await growMatches(matchLists[index], links[index]));
  }

  let writeCount = 0;
  const fillQuota = async () => {
    while (await client.write(createGrowth(`direct-${writeCount++}`)).catch(ignoreCapacityError));
  };
  await Promise.all(Array.from({ length: 8 }, fillQuota));
  for (const link of links) link.upBytesPerS = Infinity;
  for (const { match } of matchLists.flat()) match.requestCheckpoint();
  await Promise.all(commits);

  const { chain } = await (await fetch(`${cluster.voters[0].http}/v1/quotas`)).json();
  const usedMib = chain.used_bytes / MIB;
  return {
    hasPassed: usedMib <= LIMIT_MIB + ALLOWANCE_MIB,
    message: `under a quota of ${LIMIT_MIB} MiB, the executors applied ${appliedMib.join(" and ")} MiB, and the usage is ${usedMib.toFixed(1)} MiB`,
  };
});
