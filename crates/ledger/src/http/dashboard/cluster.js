// Reads this node's HTTP API, and derives the figures that several panels use.

import { sumBy } from "./format.js";

const REQUEST_TIMEOUT_MS = 4000;
/** Ten seconds. */
const RATE_BLOCKS = 25;

export async function fetchPath(path, parameters = {}) {
  const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error.message), { code: body.error.code });
  return body;
}

export const fetchJson = (path, parameters) => fetchPath(`v1/${path}`, parameters);

/** Reads the node's own state, which also works while it is cut off from the leader. */
export const fetchLocally = (path, parameters) => fetchJson(path, { ...parameters, min_height: 0 });

export const fetchNodes = async () => {
  const [status, nodes] = await Promise.all([fetchJson("status"), fetchJson("voters")]);
  return { status, ...nodes };
};

/** Fails on a node that is recovering, unlike `fetchNodes`. */
export async function fetchChain() {
  const paths = ["leases", "groups", "quotas", "programs", "principals"];
  const [
    parameters,
    activity,
    { height, leases },
    { groups },
    quotas,
    { programs },
    { principals },
  ] = await Promise.all([
    fetchJson("parameters"),
    fetchJson("blocks"),
    ...paths.map((path) => fetchLocally(path)),
  ]);
  const recent = activity.blocks.slice(-RATE_BLOCKS);
  const getMean = (getValue) => sumBy(recent, getValue) / Math.max(recent.length, 1);
  const countMembers = (members) => sumBy(members, (group) => group.delegation_count);
  const byStandby = Map.groupBy(groups, (group) => group.standby_lease);
  const unprotectedCount = countMembers(byStandby.get(null) ?? []);
  const { lease_ttl_blocks: ttlBlocks, block_time_ms: blockTimeMs } = parameters;
  const describeLease = (lease) => ({
    ...lease,
    marginMs: Math.min(Math.max(lease.expiry_height - height, 0), ttlBlocks) * blockTimeMs,
    standbyCount: countMembers(byStandby.get(lease.id) ?? []),
    // A healthy executor renews well before half of its lease has passed.
    isLate: lease.expiry_height - height < ttlBlocks / 2,
    isServing: !lease.is_draining && !lease.is_cordoned,
  });
  return {
    ...activity,
    parameters,
    height,
    quotas,
    programs,
    principals,
    leases: leases.map(describeLease),
    unprotectedCount,
    protectedCount: countMembers(groups) - unprotectedCount,
    budgetUse: getMean((block) => block.write_count) / parameters.writes_per_block,
    checkpointRate: (1000 * getMean((block) => block.checkpoint_count)) / blockTimeMs,
    /** The worst of the recent blocks, or 0 if none has a measurement. */
    commitLagMs: Math.max(0, ...recent.map((block) => block.commit_lag_ms ?? 0)),
  };
}
