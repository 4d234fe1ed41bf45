/** One generator per promise. Each yields `[description, ...evidence]` for every violation. */
import { DEPLOYMENT_CHECKS, summarizeDeployment } from "./deployment-checks.js";
import {
  checkChangingKeys,
  checkPayments,
  checkPrograms,
  checkTokenScopes,
} from "./feature-checks.js";
import { countBy, groupBy, History, isActiveAt, listPairs } from "./history.js";
import {
  checkBursts,
  checkJoins,
  checkPrivateRecords,
  checkRefusals,
  checkTemporaryRecords,
} from "./record-checks.js";
import {
  checkDrains,
  checkHandleContinuity,
  checkImpairedRoutes,
  checkReassignment,
  checkRecoveries,
  checkReplicas,
  checkStandbys,
  listImpairments,
  listProtectedFaults,
} from "./recovery-checks.js";
import { INITIAL_BALANCE } from "./table.js";

const getCount = ({ marks }, { index }) => Number(marks[index] ?? 0);
const isOnExecutor = ({ kind }) => kind === "apply" || kind === "finish";
const isCommitted = ({ result }) => result?.code === "committed";

/** Whether the delegation that acknowledged a transaction, or its recovery, committed it, if known. */
function isInCheckpoint(history, { applied }) {
  const delegation = history.delegationsByNumber.get(applied?.delegation);
  if (delegation && applied.isSequenceExact) {
    return applied.sequence <= history.getKeptSequence(delegation);
  }
}

function countApplied(history, snapshot, name) {
  const transactions = history.transactionsByTable.get(snapshot.table);
  const isIncluded = (t) => isOnExecutor(t) && t.name === name && getCount(snapshot, t) > 0;
  return transactions.filter(isIncluded).length;
}

function* checkOutcomes(history) {
  for (const t of history.transactions.filter(({ kind }) => kind !== "fee")) {
    const code = t.result?.code;
    if (code === undefined || code === "outcome_unknown") yield ["no outcome", t];
    else if (history.getFinalCount(t) !== Number(isCommitted(t))) {
      yield ["the outcome disagrees with the ledger", t, history.getFinalCount(t)];
    } else if (t.applied && !isCommitted(t) && code !== "rolled_back") {
      yield ["applied, but neither committed nor rolled back", t];
    } else if (isInCheckpoint(history, t) && !isCommitted(t)) {
      yield ["rolled back although the last checkpoint covers its sequence", t];
    }
  }
}

function* checkDurability(history) {
  for (const reads of history.readsByTable.values()) {
    for (const [earlier, later] of listPairs(reads)) {
      const isLost = (count, index) => count > getCount(later, { index });
      if ([...earlier.marks].some(isLost)) yield ["a transaction disappeared", earlier, later];
    }
    for (const t of history.transactionsByTable.get(reads[0].table).filter(isCommitted)) {
      const read = reads.find(({ height }) => height >= t.result.height);
      if (read && getCount(read, t) === 0) yield ["missing at its commit height", t, read];
    }
  }
}

function* checkRollbacks(history) {
  for (const state of history.getEvents("state").filter(({ source }) => source === "rollback")) {
    const delegation = history.delegationsByNumber.get(state.delegation);
    const transactions = history.transactionsByTable.get(state.table);
    if (
      state.sequence !== delegation?.sequence ||
      state.sequence !== countApplied(history, state, state.name) ||
      transactions.some((t) => getCount(state, t) > history.getFinalCount(t))
    ) {
      yield ["the rollback state is not the last checkpoint", state, delegation];
    }
  }
  for (const t of history.transactions.filter((t) => isInCheckpoint(history, t) === false)) {
    const delegation = history.delegationsByNumber.get(t.applied.delegation);
    if (delegation.state === "returned") yield ["a hand-back lost a transaction", t, delegation];
    if (delegation.recovered) yield ["a recovery lost a transaction", t, delegation];
  }
}

function* checkReplay(history) {
  const revokes = groupBy(history.getEvents("revoke"), ({ name }) => name);
  const notices = groupBy(history.getEvents("replayed"), ({ writer }) => writer);
  for (const t of history.transactions.filter((t) => isInCheckpoint(history, t) === false)) {
    const isAnnounced = notices.get(t.writer).some(({ at }) => at > t.at && at <= t.result?.at);
    if (isCommitted(t) && !isAnnounced) yield ["committed after a revert without `replayed`", t];
    const isFinished = history.outcomesByName.get(t.name)[0]?.outcome === "finished";
    const isTimedOut = t.result?.at - t.at > 60000;
    // A handle does not replay on the successor of a delegation that it revoked.
    const { startHeight } = history.delegationsByNumber.get(t.applied.delegation);
    const isRevoked = revokes
      .get(t.name)
      .some(({ at }) => at > history.timeline.getTime(startHeight) && at < t.result?.at);
    if (t.mode.endsWith("replay") && !isCommitted(t) && isFinished && !isTimedOut && !isRevoked) {
      yield ["not replayed although the match continued", t];
    }
  }
}

/** A guard on the version that transaction `guardIndex` created holds only directly after it. */
function* checkVersionGuards(history) {
  for (const transactions of history.transactionsByTable.values()) {
    const committed = transactions.filter((t) => isOnExecutor(t) && history.getFinalCount(t) > 0);
    for (const [position, t] of committed.entries()) {
      const predecessor = committed[position - 1];
      if (t.guardIndex !== undefined && t.guardIndex !== predecessor?.index) {
        yield ["a guard passed on another version", t, predecessor];
      }
    }
  }
}

function* checkSingleWriter(history) {
  for (const delegations of history.delegationsByTable.values()) {
    for (const [earlier, later] of listPairs(delegations)) {
      if (isActiveAt(earlier, later.startHeight)) yield ["overlapping delegations", earlier, later];
    }
  }
  for (const t of history.transactions.filter(({ kind }) => kind === "direct")) {
    const delegations = history.delegationsByTable.get(t.table);
    const { code, height, lock } = t.result ?? {};
    const holder = delegations.find((d) => d.startHeight < height && isActiveAt(d, height));
    if (holder) yield ["a direct write changed a delegated record", t, holder];
    // The order within a block is unknown, so the reservation must span the write's whole block.
    const reserved = height && findReservation(history, t.table, height);
    if (reserved?.endedHeight < height && !mayLackReservation(history, reserved, t.result.at)) {
      yield ["a direct write changed a reserved record", t, reserved];
    }
    const sentHeight = history.timeline.getHeight(t.at);
    const isLock = (d) =>
      d.number === lock &&
      ((d.endedHeight ?? Infinity) > sentHeight ||
        d === findReservation(history, t.table, sentHeight));
    if (code === "delegated" && !delegations.some(isLock)) yield ["a free record was refused", t];
  }
}

function* checkAcknowledgementAfterEnd(history) {
  for (const t of history.transactions.filter(({ applied }) => applied)) {
    const delegation = history.delegationsByNumber.get(t.applied.delegation);
    if ((delegation?.endedHeight ?? Infinity) <= history.timeline.getHeight(t.at)) {
      yield ["applied although it was sent after the end", t, delegation];
    }
  }
}

/** Returns the delegation for which the ledger may keep `table` reserved at `height`. */
function findReservation(history, table, height) {
  const reserved = history.delegationsByTable
    .get(table)
    .find((d) => history.isReservedAt(d, height));
  const hasOutcome = history.outcomesByName.get(reserved?.name).some((o) => o.height <= height);
  return hasOutcome ? undefined : reserved;
}

/** The history has neither the height of a revoke nor the ledger's decision on the retry limit. */
function mayLackReservation(history, reserved, time) {
  const start = history.timeline.getTime(reserved.startHeight);
  const isRevoked = history
    .getEvents("revoke")
    .some(({ name, at }) => name === reserved.name && at > start && at < time);
  return isRevoked || history.hasUsedRetries(reserved);
}

/** Returns the reserved delegation whose lock `read` must show, if there is one. */
function findReservedLock(history, { table, height, locks, at }) {
  const reserved = findReservation(history, table, height);
  if (!reserved || locks.join() !== "null.null") return reserved;
  return mayLackReservation(history, reserved, at) ? undefined : reserved;
}

function* checkWholeCheckpoints(history) {
  for (const read of history.getEvents("read")) {
    const active = history.delegationsByTable
      .get(read.table)
      .find((d) => isActiveAt(d, read.height));
    const holder = active ?? findReservedLock(history, read);
    const sequence = holder ? countApplied(history, read, holder.name) : null;
    const expectedLock = `${holder?.number ?? null}.${sequence}`;
    if (read.locks.join() !== expectedLock) yield [`expected the lock ${expectedLock}`, read];
    if (holder && !active && sequence !== holder.sequence) {
      yield [`expected the reserved delegation's last sequence ${holder.sequence}`, read];
    }
    const isMisplaced = (t) =>
      t.applied?.delegation === holder.number &&
      isInCheckpoint(history, t) &&
      getCount(read, t) > 0 !== t.applied.sequence <= sequence;
    const misplaced = holder && history.transactionsByTable.get(read.table).find(isMisplaced);
    if (misplaced) yield ["not a prefix of the applied order", read, misplaced];
  }
}

function* checkFreshness(history) {
  for (const read of history.getEvents("read")) {
    const knownHeight = history.answerTimeline.getHeight(read.start);
    if (read.height < knownHeight) yield [`older than the known height ${knownHeight}`, read];
  }
  for (const state of history.getEvents("state").filter(({ source }) => source === "executor")) {
    const isMissing = (t) =>
      t.applied?.delegation === state.delegation &&
      t.applied.at < state.start &&
      !getCount(state, t);
    const missing = history.transactionsByTable.get(state.table).find(isMissing);
    if (missing) yield ["an executor's read lacks an applied transaction", state, missing];
  }
}

/** For each executor fault, the delegation that stayed locked longest while the fault lasted. */
function listRecoveries(history) {
  return history.getEvents("fault").flatMap((fault) => {
    if (["drain", "cut_from_leader", "cut_from_executors"].includes(fault.action)) return [];
    // Only the recorded clients are cut, and only an open handle revokes.
    const openNumbers = new Set(
      history.transactions
        .filter((t) => t.applied?.at < fault.start)
        .map((t) => t.applied.delegation),
    );
    const height = history.timeline.getHeight(fault.start);
    const [executor] = fault.nodes;
    // A failover ends the wait as a revert does.
    const getEnd = (d) =>
      history.findFailoverHeight(d, executor, height) ?? d.endedHeight ?? Infinity;
    const [delegation] = history.delegations
      .filter((d) => isActiveAt(d, height) && history.getPrimary(d, height) === executor)
      .filter((d) => !fault.action.startsWith("cut_from_clients") || openNumbers.has(d.number))
      .sort((left, right) => getEnd(right) - getEnd(left));
    if (!delegation) return [];
    const faultEnd = fault.action === "kill" ? Infinity : fault.at;
    const end = Math.min(faultEnd, history.timeline.getTime(getEnd(delegation)));
    return [{ lockedMs: history.getQuorumTime(fault.start, end), fault, delegation }];
  });
}

function* checkRecoveryTime(history) {
  for (const recovery of listRecoveries(history)) {
    if (recovery.lockedMs > 15000) yield ["locked for more than 15 s", recovery];
  }
}

function* checkHealthyReverts(history) {
  const { timeline } = history;
  for (const delegation of history.delegations.filter(({ state }) => state === "reverted")) {
    if (history.isRevokedExplicitly(delegation)) continue;
    const isCause = ({ action, start, at }) =>
      !action.startsWith("cut_from") &&
      !(action === "pause" && at - start < 3000) &&
      !(action === "drain" && history.getQuorumTime(start, at) === at - start) &&
      start < timeline.getTime(delegation.endedHeight) &&
      delegation.endedHeight <= timeline.getHeight(at) + 38; // 15 s of blocks.
    if (!history.faultsByNode.get(delegation.executor).some(isCause)) {
      const at = timeline.getTime(delegation.endedHeight);
      yield ["reverted on a healthy executor", { ...delegation, at }];
    }
  }
}

/**
 * An executor that is cut from the leader and has work for 12 s must commit some of it. A result in
 * the first 2 s may come from a checkpoint sent before the cut, so it is neither work nor proof.
 */
function* checkForwarding(history) {
  for (const fault of history.getEvents("fault").filter((f) => f.action === "cut_from_leader")) {
    const startHeight = history.timeline.getHeight(fault.start);
    const transactions = history.transactions.filter((t) => {
      const delegation = history.delegationsByNumber.get(t.applied?.delegation);
      return (
        delegation?.executor === fault.nodes[0] &&
        (delegation.endedHeight ?? Infinity) > startHeight &&
        (t.result?.at ?? Infinity) > fault.start + 2000
      );
    });
    const isWaiting = (t) => history.getQuorumTime(Math.max(t.at, fault.start), fault.at) > 12000;
    // A transaction that a revert lost was committed by a successor.
    const isForwarded = (t) =>
      isCommitted(t) && t.result.at < fault.at && isInCheckpoint(history, t) !== false;
    if (transactions.some(isWaiting) && !transactions.some(isForwarded)) {
      yield ["no commit through a follower", fault];
    }
  }
}

function* checkBudget(history) {
  const blocks = history.getEvents("block");
  for (const { height, writeCount, charges } of blocks) {
    const total = charges.reduce((sum, [charged]) => sum + charged, 0);
    if (total > 800 || total !== writeCount) yield ["wrong total", { height, total, writeCount }];
    for (const [charged, bytes, items, delegations, partLengths] of charges) {
      const cost = Math.ceil(Math.max(1, bytes / 4096, items / 64, delegations / 64));
      if (charged !== cost) yield ["wrong charge", { height, charged, bytes, items, delegations }];
      if (!partLengths) continue;
      // Each part has a 64-byte signature and at least one item. A bundle gets 60% of a block.
      const hasSignedParts = partLengths.length > 1 && partLengths.every((length) => length > 64);
      if (!hasSignedParts || items < Math.max(partLengths.length, delegations) || charged > 480) {
        yield ["invalid bundle", { height, charged, items, delegations, partLengths }];
      }
    }
  }
  for (const [earlier, later] of listPairs(blocks)) {
    const intervalMs = later.sealedMs - earlier.sealedMs;
    if (intervalMs < 400) yield ["sealed too early", { height: later.height, intervalMs }];
  }
}

/** Recomputes every wallet and the item's position from the transactions that a snapshot has. */
function* checkConservation(history) {
  for (const snapshot of [...history.getEvents("read"), ...history.getEvents("state")]) {
    const wallets = [INITIAL_BALANCE, INITIAL_BALANCE, INITIAL_BALANCE];
    let [moveCount, includedCount] = [0, 0];
    for (const t of history.transactionsByTable.get(snapshot.table)) {
      if (getCount(snapshot, t) === 0 || t.at > snapshot.at) continue;
      wallets[t.source] -= t.amount;
      wallets[t.target] += t.amount;
      moveCount += Number(t.movesItem);
      includedCount++;
    }
    if (snapshot.marks.replaceAll("0", "") !== "1".repeat(includedCount)) {
      yield ["a transaction applied twice, or was never sent", snapshot];
    } else if (`${snapshot.wallets};${snapshot.items}` !== `${wallets};${moveCount % 3}`) {
      yield [`expected wallets ${wallets} and the item at ${moveCount % 3}`, snapshot];
    }
  }
}

function* checkNameOutcomes(history) {
  for (const [index, outcome] of history.getEvents("outcome").entries()) {
    if (outcome.cursor !== index + 1) return yield [`expected cursor ${index + 1}`, outcome];
  }
  for (const outcomes of history.outcomesByName.values()) {
    if (outcomes.length > 1) yield ["several outcomes", outcomes];
  }
  const finishes = history.transactions.filter((t) => t.kind === "finish" && isCommitted(t));
  for (const delegations of history.delegationsByName.values()) {
    const { name, number } = delegations.at(-1);
    const [outcome] = history.outcomesByName.get(name);
    const expectedResult = finishes.find((t) => t.name === name)?.index.toString();
    if (outcome?.number !== number || outcome.result !== expectedResult) {
      yield ["a missing or wrong outcome", { name, number, expectedResult }, outcome];
    }
  }
}

function* checkIdempotentDelegates(history) {
  const requestsByName = groupBy(history.getEvents("delegate"), ({ name }) => name);
  for (const fee of history.transactions.filter(({ kind }) => kind === "fee")) {
    const delegations = history.delegationsByName.get(fee.name);
    const requests = requestsByName.get(fee.name);
    const origins = [...delegations, ...requests.filter(({ code }) => code === "ok")];
    const originCount = new Set(origins.map(({ origin }) => origin)).size;
    if (originCount > 1 || history.getFinalCount(fee) !== originCount) {
      yield ["expected one fee and one origin", fee, requests, delegations];
    }
    // An `EndedError` reports the delegation that it found, so it does not claim to have no effect.
    const isRefusal = ({ code }) => !["ok", "outcome_unknown", "stale_delegation"].includes(code);
    if (delegations.length > 0 && requests.every(isRefusal)) {
      yield ["a refused request took effect", requests, delegations[0]];
    }
  }
}

function* checkFencing(history) {
  const transactionsByWriter = groupBy(history.transactions, ({ writer }) => writer);
  for (const fence of history.getEvents("fenced")) {
    for (const t of transactionsByWriter.get(fence.writer).filter(({ at }) => at > fence.at)) {
      if (t.applied || history.getFinalCount(t) > 0) yield ["a fenced writer wrote", fence, t];
    }
  }
}

/** Each short-lived holder's transaction applies once, as its result says, and uses no slot epoch. */
function* checkSlotHolders(history) {
  const holdersByName = groupBy(history.getEvents("holder"), ({ name }) => name);
  for (const { name, counts } of history.getEvents("holder_counts")) {
    const delegations = history.delegationsByName.get(name);
    const total = counts.reduce((sum, count) => sum + count, 0);
    if (counts.some((count) => count > 1) || total !== delegations.at(-1).sequence) {
      yield [`expected a sequence of ${total} distinct transactions`, delegations.at(-1)];
    }
    for (const holder of holdersByName.get(name)) {
      const { code, index, source } = holder;
      const delegation = history.delegationsByNumber.get(holder.delegation);
      const isKept =
        delegation?.state === "returned" ||
        delegation?.recovered ||
        holder.sequence <= delegation?.sequence;
      const expectedCount = Number(code === "committed" || (code === "applied" && isKept));
      const isUnknown = source === "cli" && code === "outcome_unknown";
      if (!isUnknown && counts[index] !== expectedCount) {
        yield ["the result disagrees with the ledger", holder, counts[index]];
      }
      if (code === "too_large") yield ["closed handles used up the slot epochs", holder];
    }
  }
}

function* checkCorruptFiles(history) {
  for (const corruption of history.getEvents("corruption")) {
    const { file, offset, syncedOffset = 0, setAsideFiles } = corruption;
    const isSynced = !file.endsWith(".log") || offset < syncedOffset;
    if (setAsideFiles.length === 0) yield ["the corruption was not set aside", corruption];
    else if (isSynced && !setAsideFiles.includes("damaged")) {
      yield ["corruption to synced data was treated as a torn write", corruption];
    }
  }
}

function* checkWatches(history) {
  for (const blocks of groupBy(history.getEvents("watch"), ({ stream }) => stream).values()) {
    for (const [earlier, later] of listPairs(blocks)) {
      if (later.height !== earlier.height + 1) yield ["a silent gap", earlier.height, later.height];
    }
    for (const reads of history.readsByTable.values()) {
      const changes = blocks.filter((block) => reads[0].table in block.changes);
      for (const read of reads.filter(({ height }) => height <= blocks.at(-1).height)) {
        const marks = changes.findLast(({ height }) => height <= read.height)?.changes[read.table];
        if ((marks ?? read.marks) !== read.marks) yield ["differs from a read", marks, read];
      }
    }
  }
}

function* checkAgreement(history) {
  const statuses = history.getEvents("status").filter(({ role }) => role !== "recovering");
  const heights = groupBy(statuses, ({ height }) => height).values();
  for (const group of heights) {
    if (group.some(({ hash }) => !hash || hash !== group[0].hash)) yield ["hashes differ", group];
  }
  // A node that diverges repairs itself without publishing its hash, so only these fields show it.
  for (const status of history.getEvents("status")) {
    if (status.divergenceCount > 0 || ["diverged", "disputed"].includes(status.agreement)) {
      yield ["a node computed another state", status];
    }
  }
  const endTime = history.getEvents("faults_ended")[0]?.at;
  const listVoters = (group) => group.map(({ node }) => node).filter((n) => n.startsWith("ledger"));
  const isComplete = (group) => new Set(listVoters(group)).size === 5;
  if (!heights.some((group) => group[0].at > endTime && isComplete(group))) {
    yield ["the five nodes reached no common height after the faults"];
  }
  for (const reads of history.readsByTable.values()) {
    for (const [left, right] of listPairs(reads)) {
      const isSameState = left.height === right.height || (left.isFinal && right.isFinal);
      if (isSameState && left.marks !== right.marks) yield ["reads differ", left, right];
    }
  }
}

/** A node that exits by itself, or a wait that times out. */
function* checkLiveness(history) {
  for (const failure of history.getEvents("failure")) yield ["failure", failure];
}

function summarizeHistory(history) {
  const getMedian = (values) => values.sort((a, b) => a - b)[values.length >> 1] ?? 0;
  const endTime = history.getEvents("faults_ended")[0]?.at ?? Infinity;
  const getLoaded = (type) => history.getEvents(type).filter(({ at }) => at < endTime);
  const blocks = getLoaded("block");
  const heightCount = history.timeline.getHeight(endTime) - blocks[0]?.height + 1;
  return {
    faults: countBy(history.getEvents("fault"), (f) => `${f.nodes[0].split("-")[0]} ${f.action}`),
    results: countBy(history.transactions, (t) => `${t.kind} ${t.result?.code ?? "sent"}`),
    holders: countBy(history.getEvents("holder"), ({ source, code }) => `${source} ${code}`),
    mostHoldersOfOneName: Math.max(
      0,
      ...Object.values(countBy(history.getEvents("holder"), ({ name }) => name)),
    ),
    replayedGuardCount: history.transactions.filter(
      (t) => t.guardIndex !== undefined && isCommitted(t) && isInCheckpoint(history, t) === false,
    ).length,
    protectedFaults: countBy(
      [...listProtectedFaults(history)],
      ({ fault, primary }) =>
        `${fault.nodes[0] === primary ? "primary" : "standby"} ${fault.action}`,
    ),
    recoveryCount: history.delegations.filter(({ recovered }) => recovered).length,
    reassignmentCount: history.delegations.filter((d) => d.reassign && d.reason === "lease_expired")
      .length,
    impairments: countBy([...listImpairments(history)], ({ impairment }) => impairment.route),
    marketOutcomes: countBy(
      history.getEvents("outcome").filter(({ name }) => name.startsWith("market/")),
      ({ outcome }) => outcome,
    ),
    additions: countBy(history.getEvents("market_join"), ({ code }) => code),
    releaseCount: history
      .getEvents("market")
      .filter(({ isFinal }) => isFinal)
      .flatMap(({ records }) => Object.keys(records))
      .filter((key) => key.includes("/tip/")).length,
    heldCreditListingCount: history
      .getEvents("market")
      .filter(({ records }) => Object.values(records).some(({ held }) => held > 0)).length,
    invalidRequests: countBy(history.getEvents("invalid_request"), ({ code }) => code),
    burstRequests: countBy(
      history.getEvents("burst_request"),
      (r) => `${r.kind} ${r.codes.at(-1)}`,
    ),
    batchCount: blocks.reduce((sum, { batchCount = 0 }) => sum + batchCount, 0),
    repeatedJoins: countBy(history.getEvents("escrow_join"), ({ codes }) => codes.join()),
    privateAnswers: countBy(history.getEvents("private_answer"), (a) => `${a.reader} ${a.source}`),
    readableHandCount: history
      .getEvents("private_answer")
      .filter(
        ({ reader, source, hands }) => reader === "player" && source === "read" && hands.length > 0,
      ).length,
    replicaReadCount: history
      .getEvents("read")
      .filter(({ source, isFinal }) => source?.startsWith("replica") && !isFinal).length,
    bundleCount: blocks.flatMap(({ charges }) => charges).filter(([, , , , parts]) => parts).length,
    longestDrainMs: Math.round(
      Math.max(
        0,
        ...history.getEvents("drain").map(({ start, at }) => history.getQuorumTime(start, at)),
      ),
    ),
    calls: countBy(history.getEvents("call"), ({ code }) => code),
    forbiddenRequests: countBy(history.getEvents("forbidden_request"), ({ code }) => code),
    corruptFiles: countBy(history.getEvents("corruption"), ({ file }) => file.split(".").at(-1)),
    delegates: countBy(history.getEvents("delegate"), ({ code }) => code),
    delegations: countBy(history.delegations, ({ state, reason }) => `${state} ${reason}`),
    counts: Object.fromEntries(
      [
        "read",
        "state",
        "replayed",
        "fenced",
        "watch",
        "outcome",
        "market",
        "escrow",
        "placement",
      ].map((type) => [type, history.getEvents(type).length]),
    ),
    medianMatchCount: getMedian(getLoaded("load").map(({ matchCount }) => matchCount)),
    medianBlockWrites: getMedian(blocks.map(({ writeCount }) => writeCount)),
    auditedBlockFraction: blocks.length / heightCount,
    longestLockMs: Math.round(Math.max(0, ...listRecoveries(history).map((r) => r.lockedMs))),
  };
}

/** Fails a run that exercised too little for the other checks to mean anything. */
function* checkCoverage(history) {
  const summary = summarizeHistory(history);
  const { matches } = history.getEvents("run")[0];
  const minimums = {
    "committed transactions": [summary.results["apply committed"], 1],
    "direct writes": [summary.results["direct committed"], 1],
    "commits of short-lived holders": [summary.holders["sdk committed"], 1],
    "listings of markets": [summary.counts.market, 1],
    "additions of keys": [summary.additions.ok, 1],
    "committed calls": [summary.calls.committed, 1],
    "refusals of a token": [summary.forbiddenRequests.unauthorized, 1],
    "failed operations of invalid requests": [summary.invalidRequests.operation_failed, 1],
    "delegations of bursts": [summary.burstRequests["valid ok"], 1],
    "repeated joins": [summary.repeatedJoins["ok,ok,ok"], 1],
    "anonymous reads of private records": [summary.privateAnswers["anonymous read"], 1],
    "private values that a player may read": [summary.readableHandCount, 1],
    "reads on the replica": [summary.replicaReadCount, 1],
    bundles: [summary.bundleCount, 1],
    "samples of the standbys": [summary.counts.placement, 1],
    "watched blocks": [summary.counts.watch, 1],
    "locked time after an executor fault": [summary.longestLockMs, 1],
    "audited block fraction": [summary.auditedBlockFraction, 0.9],
    "median match count": [summary.medianMatchCount, matches >= 5000 ? 0.8 * matches : 1],
    "median writes per block": [summary.medianBlockWrites, matches >= 5000 ? 720 : 1],
  };
  for (const [name, [actual, minimum]] of Object.entries(minimums)) {
    if (!(actual >= minimum)) yield [`too low: ${name}`, { actual, minimum }];
  }
}

export const CHECKS = {
  "P1 outcomes": checkOutcomes,
  "P1 durability": checkDurability,
  "P1 rollbacks": checkRollbacks,
  "P1 replay": checkReplay,
  "version guards": checkVersionGuards,
  "P2 single writer": checkSingleWriter,
  "P2 acknowledgement after end": checkAcknowledgementAfterEnd,
  "P3 whole checkpoints": checkWholeCheckpoints,
  "P3 freshness": checkFreshness,
  "P4 recovery time": checkRecoveryTime,
  "P5 healthy reverts": checkHealthyReverts,
  "P6 standbys": checkStandbys,
  drains: checkDrains,
  replicas: checkReplicas,
  "handle continuity": checkHandleContinuity,
  reassignment: checkReassignment,
  recoveries: checkRecoveries,
  "impaired routes": checkImpairedRoutes,
  forwarding: checkForwarding,
  budget: checkBudget,
  conservation: checkConservation,
  payments: checkPayments,
  "changing keys": checkChangingKeys,
  joins: checkJoins,
  "temporary records": checkTemporaryRecords,
  "private records": checkPrivateRecords,
  refusals: checkRefusals,
  bursts: checkBursts,
  programs: checkPrograms,
  "token scopes": checkTokenScopes,
  "name outcomes": checkNameOutcomes,
  "idempotent delegates": checkIdempotentDelegates,
  fencing: checkFencing,
  "slot holders": checkSlotHolders,
  "corrupt files": checkCorruptFiles,
  watches: checkWatches,
  agreement: checkAgreement,
  liveness: checkLiveness,
  coverage: checkCoverage,
};

export function checkHistory(events) {
  const history = new History(events);
  const formatFinding = ([description, ...evidence]) =>
    `${description} ${JSON.stringify(evidence)}`;
  const runCheck = ([name, check]) => [name, Array.from(check(history), formatFinding)];
  const { deployment } = history.getEvents("run")[0];
  const checks = { ...CHECKS, ...(deployment && DEPLOYMENT_CHECKS) };
  return {
    violations: Object.fromEntries(Object.entries(checks).map(runCheck)),
    summary: { ...summarizeHistory(history), ...(deployment && summarizeDeployment(history)) },
  };
}
