/** The checks of standbys, drains, replicas, reassignment, recovery and impaired routes. They yield what `checks.js` does. */
import { groupBy, isActiveAt, isExpired, listPairs, RESERVATION_BLOCKS } from "./history.js";

const BLOCK_INTERVAL_MS = 400;
const MAX_SERVED_WAIT_MS = 10000;
/** A group has 16 s to switch, and its delegations then move. */
const MAX_DRAIN_MS = 30000;
const MAX_REPLICA_SILENCE_MS = 15000;

const stopsProcess = ({ action }) => !action.startsWith("cut_from");

/** Whether `executor` had a fault, or was recovering from one, between the times `start` and `end`. */
function hasFault(history, executor, start, end, isRelevant = () => true) {
  const overlaps = (fault) => fault.start < end && history.getQuorumTime(fault.at, start) < 2000;
  return history.faultsByNode.get(executor).filter(isRelevant).some(overlaps);
}

/** Whether `delegation` reverted, other than by a recorded client's explicit revoke. */
function isLost(history, delegation) {
  return delegation.state === "reverted" && !history.isRevokedExplicitly(delegation);
}

/** Each executor fault that hit the primary or the standby of a delegation while it had both. */
export function* listProtectedFaults(history) {
  for (const fault of history.getEvents("fault")) {
    // The recorder sees a block late, and a failover in one that precedes the fault ends the protection.
    const sealedHeight = history.getSealedHeight(fault.start);
    const lastSeen = history.getPlacement(fault.start);
    const isNewer = ({ height }) => height > (lastSeen?.height ?? 0) && height <= sealedHeight;
    const placement = history.getEvents("placement").findLast(isNewer) ?? lastSeen;
    for (const [number, executors] of Object.entries(placement?.delegations ?? {})) {
      const [primary, standby] = executors;
      if (!standby || !executors.includes(fault.nodes[0])) continue;
      const delegation = history.delegationsByNumber.get(Number(number));
      yield { fault, placement, delegation, primary, standby };
    }
  }
}

/** A delegation that had two executors when one failed may revert only if the other fails too. */
export function* checkStandbys(history) {
  const { timeline } = history;
  for (const { fault, placement, delegation, primary, standby } of listProtectedFaults(history)) {
    if (!isLost(history, delegation)) continue;
    const survivor = fault.nodes[0] === primary ? standby : primary;
    const end = timeline.getTime(delegation.endedHeight);
    const nextFault = history.faultsByNode
      .get(delegation.executor)
      .find(({ start }) => start > fault.start && start < end);
    if (nextFault || hasFault(history, survivor, placement.at, end, stopsProcess)) continue;
    // A primary may have asked for a detach just before it failed. That takes at most two blocks.
    // Under a one-way cut it could also ask afterwards, which is the defect to detect.
    const laterHeight = timeline.getHeight(fault.start) + 2;
    const later = history.getEvents("placement").findLast(({ height }) => height <= laterHeight);
    const isDetached = later?.delegations[delegation.number]?.join() === `${primary},`;
    if (isDetached && !fault.action.startsWith("partition_")) continue;
    yield ["reverted although its other executor was healthy", delegation, fault, survivor];
  }
  // The ledger's own view: an expiry promotes an attached standby whose lease is live.
  for (const delegation of history.delegations.filter(isExpired)) {
    const last = history
      .getEvents("placement")
      .find((p) => p.height === delegation.endedHeight - 1);
    const standby = last?.delegations[delegation.number]?.[1];
    // An outage can separate the sample from the expiry, and the standby can fail with it.
    const end = timeline.getTime(delegation.endedHeight);
    if (standby && !hasFault(history, standby, last.at - 15000, end, stopsProcess)) {
      yield ["reverted with an attached standby", delegation, standby];
    }
  }
}

/** A drain ends, and reverts none of its executor's delegations, also across a ledger outage. */
export function* checkDrains(history) {
  const { timeline } = history;
  for (const drain of history.getEvents("drain")) {
    const { node, start, at, exitCode } = drain;
    if (exitCode !== 0 || history.getQuorumTime(start, at) > MAX_DRAIN_MS) {
      yield [`expected exit code 0 within ${MAX_DRAIN_MS} ms`, drain];
    }
    const height = timeline.getHeight(start);
    for (const delegation of history.delegations.filter((d) => isActiveAt(d, height))) {
      if (history.getPrimary(delegation, height) !== node || !isLost(history, delegation)) continue;
      const end = timeline.getTime(delegation.endedHeight);
      const isCause = (fault) => stopsProcess(fault) && fault.action !== "drain";
      // After a switch, the new primary's fault is a cause. So is one that the lease had not yet survived.
      if (!hasFault(history, delegation.executor, start - 8000, end, isCause)) {
        yield ["a drain reverted a delegation", drain, delegation];
      }
    }
  }
}

/** A replica without a fault serves default reads whenever three voters run. */
export function* checkReplicas(history) {
  const reads = history.getEvents("read").filter(({ source }) => source?.startsWith("replica"));
  const [end] = history.getEvents("faults_ended");
  for (const replicaReads of groupBy(reads, ({ source }) => source).values()) {
    const times = [...replicaReads.map(({ at }) => at).filter((at) => at < end.at), end.at];
    for (const [start, at] of listPairs(times)) {
      const faults = history.faultsByNode.get(replicaReads[0].source);
      const faultEnds = faults.filter((fault) => fault.start < at).map((fault) => fault.at);
      const healthyStart = Math.min(at, Math.max(start, ...faultEnds));
      if (history.getQuorumTime(healthyStart, at) > MAX_REPLICA_SILENCE_MS) {
        yield ["a replica served no default read", replicaReads[0].source, { start, at }];
      }
    }
  }
}

/** A handle follows its match: no permitted call is refused, or waits while the match is served. */
export function* checkHandleContinuity(history) {
  for (const call of history.getEvents("call")) {
    const { name, start, code, appliedAt = call.at } = call;
    if (!["committed", "rolled_back", "stale_delegation"].includes(code)) {
      yield ["a permitted call was refused", call];
    }
    // Only a call that waited long needs the search for the time in which the match was served.
    if (appliedAt - start < MAX_SERVED_WAIT_MS) continue;
    const samples = history.getEvents("placement").filter(({ at }) => at > start && at < appliedAt);
    let servedBlockCount = 0;
    for (const { height, at } of samples) {
      const holder = history.allDelegationsByName.get(name).find((d) => isActiveAt(d, height));
      const isServed = holder && !hasFault(history, history.getPrimary(holder, height), at, at);
      servedBlockCount = isServed ? servedBlockCount + 1 : 0;
      if (servedBlockCount * BLOCK_INTERVAL_MS < MAX_SERVED_WAIT_MS) continue;
      yield ["a call waited although a healthy executor served its match", call, height];
      break;
    }
  }
}

export function* checkReassignment(history) {
  for (const delegations of history.allDelegationsByName.values()) {
    for (const [index, delegation] of delegations.entries()) {
      const { name, endedHeight, state, reason } = delegation;
      // The ledger does not reassign a delegation while its executor uploads a recovery.
      if (delegation.recovered) continue;
      const delay = delegations[index + 1]?.startHeight - endedHeight;
      if (state === "reverted" && reason === "revoked" && delay === 0) {
        yield ["reassigned after a revoke", delegation];
      }
      if (!delegation.reassign || !isExpired(delegation)) continue;
      const isRevoked = history.wasRevokeRequested(delegation, endedHeight + RESERVATION_BLOCKS);
      const hasUsedRetries = history.hasUsedRetries(delegation);
      if (!(delay <= RESERVATION_BLOCKS) && !isRevoked && !hasUsedRetries) {
        yield [`no successor within ${RESERVATION_BLOCKS} blocks`, delegation];
      }
      const isBetween = ({ kind, result }) =>
        kind === "direct" && result?.height > endedHeight && result.height < endedHeight + delay;
      const write = history.transactionsByTable.get(name.split("/")[1]).find(isBetween);
      if (write) yield ["a direct write preceded the successor", delegation, write];
    }
  }
}

/** A recovery starts and ends in one block, and never follows a write. */
export function* checkRecoveries(history) {
  for (const delegation of history.delegations.filter(({ recovered }) => recovered)) {
    const { name, state, executor, endedHeight } = delegation;
    const recovery = history.findRecovery(delegation);
    const isWellFormed =
      state === "reverted" &&
      recovery?.executor === executor &&
      recovery.startHeight === recovery.endedHeight &&
      recovery.sequence >= delegation.sequence;
    if (!isWellFormed) {
      yield ["expected a successor that ends where it starts", delegation, recovery];
      continue;
    }
    const isBetween = ({ kind, result }) =>
      kind === "direct" && result?.height > endedHeight && result.height < recovery.startHeight;
    const write = history.transactionsByTable.get(name.split("/")[1]).find(isBetween);
    if (write) yield ["a recovery overwrote a direct write", delegation, write];
  }
}

/** The impairments, each with the delegations that no executor fault could have ended during it. */
export function* listImpairments(history) {
  const { timeline } = history;
  for (const impairment of history.getEvents("impairment")) {
    const { name, start, at } = impairment;
    const delegations = history.allDelegationsByName.get(name).filter((delegation) => {
      const end = Math.min(at, timeline.getTime(delegation.endedHeight ?? Infinity));
      const executors = history.listPrimaries(delegation);
      return !executors.some((executor) => hasFault(history, executor, start - 8000, end));
    });
    if (delegations.length > 0) yield { impairment, delegations };
  }
}

export function* checkImpairedRoutes(history) {
  for (const { impairment, delegations } of listImpairments(history)) {
    const lastHeight = history.timeline.getHeight(impairment.at);
    for (const delegation of delegations.filter((d) => (d.endedHeight ?? Infinity) <= lastHeight)) {
      yield ["an impaired route ended a healthy match", impairment, delegation];
    }
  }
}
