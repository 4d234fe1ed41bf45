// Judges the cluster, for the banner that stays at the top of the page.

import {
  formatBytes,
  formatCount,
  formatDuration,
  formatPercent,
  formatQuantity,
  sumBy,
} from "./format.js";

const VOTER_COUNT = 5;
const QUORUM = 3;
/** The first index of each kind of node, in descending order. */
const NODE_KINDS = [
  [1000, "archive"],
  [VOTER_COUNT, "replica"],
  [0, "ledger"],
];
/** The statuses of one refresh may be a second apart. */
const MAX_HEIGHT_DIFFERENCE = 8;
const MAX_BLOCK_AGE_MS = 4000;
const INCIDENT_WINDOW_MS = 5 * 60_000;
// These two are the thresholds of the generated Prometheus alerts.
const MAX_COMMIT_LAG_MS = 30_000;
const MAX_QUOTA_USE = 0.8;
/** A quota refuses growth that does not fit, so its usage stops short of the limit. */
const FULL_QUOTA_USE = 0.99;
const MAX_BUDGET_USE = 0.9;
const MAX_CAPACITY_USE = 0.9;
/** From here on, an executor could not take over the matches of a failed one. */
export const MAX_UTILIZATION = 0.9;
const MAX_LISTED_NAMES = 3;

/** Returns the used bytes and the limit of the whole state, or of its memory if that is fuller. */
export function selectFullerLimit({ used_bytes, limit_bytes, memory_bytes, memory_limit_bytes }) {
  const isMemory = memory_bytes * limit_bytes > used_bytes * memory_limit_bytes;
  return isMemory ? [memory_bytes, memory_limit_bytes] : [used_bytes, limit_bytes];
}

export function getQuotaUse(quota) {
  const [usedBytes, limitBytes] = selectFullerLimit(quota);
  return usedBytes / Math.max(limitBytes, 1);
}

function getFreeBytes(quota) {
  const [usedBytes, limitBytes] = selectFullerLimit(quota);
  return Math.max(limitBytes - usedBytes, 0);
}

export function getQuotaLevel(quota) {
  if (getFreeBytes(quota) === 0 || getQuotaUse(quota) >= FULL_QUOTA_USE) return "critical";
  return getQuotaUse(quota) > MAX_QUOTA_USE ? "warning" : "good";
}

function listNames(names) {
  const restCount = names.length - MAX_LISTED_NAMES;
  const suffix = restCount > 0 ? ` and ${formatCount(restCount)} more` : "";
  return names.slice(0, MAX_LISTED_NAMES).join(", ") + suffix;
}

const COPYING_RECORDINGS = "copying recordings";
const findGreatestHeight = (voters) => Math.max(...voters.map(({ status }) => status?.height ?? 0));

/** Returns the voter that leads the latest term. An isolated former leader may still claim its own. */
export function findLeader(voters) {
  const term = Math.max(...voters.map(({ status }) => status?.term ?? 0));
  return voters.find(({ status }) => status?.role === "leader" && status.term === term)?.status;
}

/** A node that does not answer is named as `leasehold init` and `leasehold dev` name it. */
export function formatNodeName({ status, index }) {
  const [firstIndex, kind] = NODE_KINDS.find(([first]) => index >= first);
  return status?.name ?? `${kind}-${index - firstIndex + 1}`;
}

/** Returns what keeps a ledger node from being current, or null. */
export function findNodeProblem({ status }, voters) {
  if (!status) return "unreachable";
  if (["diverged", "disputed"].includes(status.agreement)) return status.agreement;
  if (status.role === "recovering") return "recovering";
  if (status.archive && !status.archive.is_serving) return "loading its history";
  const blockCount = findGreatestHeight(voters) - (status.archive?.height ?? status.height);
  if (blockCount > MAX_HEIGHT_DIFFERENCE) return `${formatCount(blockCount)} blocks behind`;
  if (status.leader === null && findLeader(voters)) return "cut off from the leader";
  return status.archive?.lacks_recordings ? COPYING_RECORDINGS : null;
}

/** Returns why the figures are not current, or null. `ageMs` is the time since the last new block. */
export function findStaleCause({ status, voters }, ageMs) {
  if (status.role === "recovering") return "this node is recovering";
  if (status.leader === null) return "this node knows no leader";
  const blockCount = findGreatestHeight(voters) - status.height;
  if (blockCount > MAX_HEIGHT_DIFFERENCE)
    return `this node is ${formatCount(blockCount)} blocks behind`;
  return ageMs > MAX_BLOCK_AGE_MS ? "no block has committed since" : null;
}

/** A problem is a level and a sentence. */
export function* iterateNodeProblems({ voters, replicas, archives, relays }) {
  const describeProblems = (nodes) =>
    nodes.flatMap((node) => {
      const problem = findNodeProblem(node, voters);
      return problem ? [`${formatNodeName(node)} is ${problem}`] : [];
    });
  const descriptions = describeProblems(voters);
  const currentCount = voters.length - descriptions.length;
  const summary = `${currentCount} of ${voters.length} voters are current: ${descriptions.join(", ")}.`;
  if (currentCount < QUORUM) yield ["critical", `${summary} The ledger needs ${QUORUM}.`];
  else if (currentCount === QUORUM)
    yield ["critical", `${summary} One more failure stops the ledger.`];
  else if (descriptions.length > 0) yield ["warning", summary];
  if (currentCount >= QUORUM && !findLeader(voters)) yield ["critical", "No voter is the leader."];
  const replicaProblems = describeProblems([...replicas, ...archives]);
  if (replicaProblems.length > 0) yield ["warning", `${listNames(replicaProblems)}.`];
  const servesChanges = (node) =>
    [null, COPYING_RECORDINGS].includes(findNodeProblem(node, voters));
  if (archives.length > 0 && !archives.some(servesChanges))
    yield ["critical", "No archive is current, so the consumers of changes wait."];
  const withGaps = archives.filter(({ status }) => status?.archive?.has_gap).map(formatNodeName);
  if (withGaps.length > 0)
    yield ["warning", `History is shorter than its retention: ${listNames(withGaps)}.`];
  const relayProblems = relays.flatMap((relay) => {
    const problem = findRelayProblem(relay);
    return problem ? [`relay ${relay.address} is ${problem}`] : [];
  });
  if (relayProblems.length > 0) {
    const isTotal = relayProblems.length === relays.length;
    yield [
      isTotal ? "critical" : "warning",
      `${isTotal ? "No relay admits" : "Not every relay admits"} spectators: ${listNames(relayProblems)}.`,
    ];
  }
}

/** Returns what keeps a relay from admitting a spectator, or null. */
export function findRelayProblem({ status }) {
  if (!status) return "unreachable";
  if (!status.is_current) return "without blocks";
  return status.spectator_count >= status.max_spectators ? "full" : null;
}

export function* iterateChainProblems(chain) {
  const { leases, quotas } = chain;
  const serving = leases.filter((lease) => lease.isServing);
  const capacityUse =
    sumBy(serving, (lease) => lease.delegation_count) / sumBy(serving, (lease) => lease.capacity);
  if (serving.length === 0)
    yield ["critical", "No executor is serving, so no match can start or resume."];
  else if (capacityUse > MAX_CAPACITY_USE)
    yield ["warning", `The executors hold ${formatPercent(capacityUse)} of their capacity.`];
  const late = leases.filter((lease) => lease.isLate).map((lease) => lease.executor);
  if (late.length > 0) yield ["warning", `Late renewals: ${listNames(late)}.`];
  const isRecent = (incident) => chain.now_unix_ms - incident.sealed_unix_ms < INCIDENT_WINDOW_MS;
  const isMissing = (name) => !leases.some((lease) => lease.executor === name);
  const lost = new Set(chain.lost_executors.filter(isRecent).map(({ executor }) => executor));
  const missing = [...lost].filter(isMissing);
  if (missing.length > 0) yield ["warning", `Lost in the last 5 minutes: ${listNames(missing)}.`];
  const busy = leases.filter((lease) => lease.utilization > MAX_UTILIZATION);
  if (busy.length > 0)
    yield ["warning", `Over 90% busy: ${listNames(busy.map((lease) => lease.executor))}.`];
  const revertCount = sumBy(chain.reverts.filter(isRecent), (revert) => revert.delegation_count);
  if (revertCount > 0)
    yield [
      "warning",
      `${formatQuantity(revertCount, "delegation")} reverted in the last 5 minutes.`,
    ];
  if (chain.unprotectedCount > 0)
    yield [
      "warning",
      `No standby is attached to ${formatQuantity(chain.unprotectedCount, "delegation")} that asked for one.`,
    ];
  if (chain.budgetUse > MAX_BUDGET_USE)
    yield [
      "warning",
      "The write budget is saturated, so checkpoints are less frequent than requested.",
    ];
  if (chain.commitLagMs > MAX_COMMIT_LAG_MS)
    yield ["warning", `A transaction waited ${formatDuration(chain.commitLagMs)} to commit.`];
  yield* iterateQuotaProblems([["the chain", quotas.chain], ...Object.entries(quotas.principals)]);
}

function* iterateQuotaProblems(quotas) {
  const listOwners = (entries) => listNames(entries.map(([name]) => name));
  const full = quotas.filter(([, quota]) => getFreeBytes(quota) === 0);
  if (full.length > 0)
    yield ["critical", `The quota is full, so growth is refused: ${listOwners(full)}.`];
  for (const [level, summary] of [
    ["critical", "The quota is almost full"],
    ["warning", "Over 80% of the quota"],
  ]) {
    const entries = quotas.filter(([, it]) => getQuotaLevel(it) === level && getFreeBytes(it) > 0);
    if (entries.length === 0) continue;
    const limits = listNames(entries.map(([, quota]) => formatBytes(getFreeBytes(quota))));
    yield [level, `${summary}: ${listOwners(entries)}. Growth beyond ${limits} is refused.`];
  }
}
