/** The checks that only a deployment's history has the events for. They yield what `checks.js` does. */
import {
  checkFeedCheckpoints,
  checkFeedCopies,
  checkFeedOrder,
  checkFeedPrivacy,
} from "./feed-checks.js";
import { MAIN_CONSUMER } from "./feeds.js";
import { countBy, groupBy } from "./history.js";
import { FAILING_VERSION, FIRST_VERSION, UPGRADE_INPUT } from "./replacements.js";
import {
  checkDelayedTokens,
  checkMessages,
  checkPresence,
  checkRecordings,
  checkRecoveryTimeouts,
  checkSeats,
  checkShowOutcomes,
  checkSubscribers,
  countDelayedDisconnects,
  listStreams,
} from "./show-checks.js";

/** A match that waits this long for an acknowledgement has stopped: it is longer than a lease. */
const MAX_UPGRADE_PAUSE_MS = 6000;
const FIRST_RESTORED_HEIGHT = 1e9;
const FIRST_RESTORED_NUMBER = 1e12;

/** The transactions of the shows' owners that were sent during a step of the upgrade. */
function listUpgradeTransactions(history) {
  const isInStep = ({ start }) =>
    history.getEvents("upgrade").some((step) => step.start < start && start < step.at);
  return history
    .getEvents("show")
    .flatMap(({ name, transactions }) => transactions.map((t) => ({ name, ...t })))
    .filter((t) => t.writer === "owner" && isInStep(t));
}

function* checkUpgrade(history) {
  for (const { start, at } of history.getEvents("upgrade")) {
    const [firstHeight, lastHeight] = [start, at].map(history.timeline.getHeight);
    for (const delegation of history.delegations.filter(({ state }) => state === "reverted")) {
      if (firstHeight < delegation.endedHeight && delegation.endedHeight <= lastHeight) {
        yield ["the upgrade reverted a delegation", delegation];
      }
    }
  }
  for (const t of listUpgradeTransactions(history)) {
    if (t.appliedAt - t.start > MAX_UPGRADE_PAUSE_MS) yield ["the upgrade stopped a match", t];
  }
  for (const finalization of history.getEvents("finalization")) {
    const { oldVoters, previousVersion, version, exitCode, output } = finalization;
    const isDue = oldVoters.length === 0;
    if ((exitCode === 0) !== isDue || version !== previousVersion + Number(isDue)) {
      yield ["expected a finalization exactly if all nodes are new", finalization];
    } else if (!oldVoters.every((name) => output.includes(name))) {
      yield ["the refusal does not name the old voters", finalization];
    }
  }
  for (const start of history.getEvents("old_binary")) {
    if (!start.exitCode) yield ["the old binary ran after the finalization", start];
  }
}

/** Each delegation that had a standby when a zone failed, with the zones of its two executors. */
function* listZoneProtections(history) {
  const [{ zones }] = history.getEvents("zones");
  const faults = history.getEvents("fault").filter(({ zone }) => zone);
  for (const [fault] of groupBy(faults, ({ start }) => start).values()) {
    const { delegations } = history.getPlacement(fault.start);
    for (const [number, executors] of Object.entries(delegations)) {
      const delegation = history.delegationsByNumber.get(Number(number));
      if (executors[1]) yield { fault, delegation, zones: executors.map((name) => zones[name]) };
    }
  }
}

/** No other fault is active when a zone fails, so every standby can be in another zone. */
function* checkZones(history) {
  for (const { fault, delegation, zones } of listZoneProtections(history)) {
    if (zones[0] === zones[1]) yield ["a standby is in its primary's zone", delegation, fault];
    const isLost = delegation.state === "reverted" && !history.isRevokedExplicitly(delegation);
    if (isLost && delegation.endedHeight <= history.timeline.getHeight(fault.at)) {
      yield ["the loss of a zone reverted a protected delegation", delegation, fault];
    }
  }
}

function* checkBackups(history) {
  const backups = history.getEvents("backup");
  for (const { backupHeight, minHeight, maxHeight, hash } of backups) {
    if (backupHeight < minHeight || backupHeight > maxHeight) {
      yield [`expected a height from ${minHeight} to ${maxHeight}`, backupHeight];
    }
    const isAgreed = (s) => s.height === backupHeight && s.role !== "recovering";
    const status = history.getEvents("status").find(isAgreed);
    if (status && status.hash !== hash) yield ["a backup has another state hash", hash, status];
  }
  const backup = backups.find(({ records }) => records);
  for (const restore of history.getEvents("restore")) {
    const { hash, firstHeight, successor, records, codes } = restore;
    if (hash !== backup.hash) yield ["the restore has another state hash", hash, backup.hash];
    if (firstHeight < FIRST_RESTORED_HEIGHT || successor < FIRST_RESTORED_NUMBER) {
      yield ["the restored chain repeats numbers", { firstHeight, successor }];
    }
    for (const key of new Set([...Object.keys(backup.records), ...Object.keys(records)])) {
      const [expected, actual] = [backup.records[key], records[key]];
      // The restore reverts every delegation, and the ledger continues those with `reassign`.
      const isReassigned = history.delegationsByNumber.get(expected?.lock)?.reassign;
      if (getAmount(actual) !== getAmount(expected) || (actual?.lock && !isReassigned)) {
        yield ["a restored record differs or is locked", { key, expected, actual }];
      }
    }
    if (
      codes.oldClient === "ok" ||
      codes.lostFeed !== "chain_mismatch" ||
      codes.newClient !== "ok"
    ) {
      yield ["the restored chain must serve its own clients only", codes];
    }
  }
}

/** A balance with its held credit, which a revert may add to it, or else the value. */
function getAmount({ value, held } = {}) {
  const bytes = Buffer.from(value ?? "", "base64");
  const isBalance = held > 0 || (bytes.length === 8 && !value.startsWith("#"));
  if (!isBalance) return value;
  return `${Number(value ? bytes.readBigUInt64LE() : 0) + held}${bytes.subarray(8).toString("hex")}`;
}

/** A read has every increment that committed before it, and none that was refused or sent after it. */
function* checkColdRecords(history) {
  const writesByIndex = groupBy(history.getEvents("cold_write"), ({ index }) => index);
  for (const { source, start, at, counts } of history.getEvents("cold_read")) {
    for (const [index, count] of counts) {
      const writes = writesByIndex.get(index);
      const minimum = writes.filter((w) => w.code === "committed" && w.at < start).length;
      const mayApply = (w) => ["committed", "outcome_unknown"].includes(w.code) && w.start < at;
      const maximum = writes.filter(mayApply).length;
      if (count === null || count < minimum || count > maximum) {
        yield [`expected a count from ${minimum} to ${maximum}`, { source, at, index, count }];
      }
    }
  }
}

function* checkReplacements(history) {
  for (const { name, entries, calls, replacements } of history.getEvents("replacement_match")) {
    const isUpgrade = ([, input]) => input === UPGRADE_INPUT;
    let currentVersion = FIRST_VERSION;
    for (const entry of entries) {
      const [version, input] = entry;
      const isExpected = isUpgrade(entry) ? version > currentVersion : version === currentVersion;
      if (!isExpected || version === FAILING_VERSION) {
        yield ["an upgrade was skipped, repeated or kept after its trap", name, entry];
      }
      currentVersion = version;
      const call = calls.find((call) => call.input === input);
      const isMissed = (r) => r.code === "committed" && r.at < call?.start && r.version > version;
      if (replacements.some(isMissed)) yield ["a call ran on a replaced program", name, call];
    }
    for (const replacement of replacements) {
      const { version, code } = replacement;
      const hasRun = entries.some((entry) => isUpgrade(entry) && entry[0] === version);
      const isWrong = code === "program_rejected" && version !== FAILING_VERSION;
      if (isWrong || (code !== "outcome_unknown" && hasRun !== (code === "committed"))) {
        yield ["the result of a replacement disagrees with the ledger", name, replacement];
      }
    }
    const inputs = entries.filter((entry) => !isUpgrade(entry)).map(([, input]) => input);
    const committed = calls.filter(({ code }) => code === "committed").map(({ input }) => input);
    if (inputs.join() !== committed.sort((left, right) => left - right).join()) {
      yield ["expected each committed input once and in order", name, inputs];
    }
  }
}

export function summarizeDeployment(history) {
  const shows = history.getEvents("show");
  const streams = [...listStreams(history, () => true)].map(([, stream]) => stream);
  const countEntries = ({ viewer, delayMs, entries }) =>
    entries.map(({ type }) => `${delayMs ? "delayed" : viewer} ${type}`);
  const recordings = streams.filter(({ isRecording }) => isRecording);
  const countChanges = (batches) => batches.reduce((sum, { changes }) => sum + changes.length, 0);
  const batches = groupBy(history.getEvents("feed"), ({ consumer }) => consumer.split("/")[0]);
  const pauses = listUpgradeTransactions(history).map((t) => (t.appliedAt ?? t.start) - t.start);
  const notices = ["updates_dropped", "rolled_back", "failed_over", "message", "update", "frame"];
  const entryKinds = streams.flatMap(countEntries);
  return {
    changes: Object.fromEntries(
      batches.values().map((group) => [group[0].consumer.split("/")[0], countChanges(group)]),
    ),
    feedErrors: countBy(history.getEvents("feed_error"), ({ code }) => code),
    listingCount: history.getEvents("listing").length,
    showCount: shows.length,
    showTransactions: countBy(
      shows.flatMap(({ transactions }) => transactions),
      ({ code }) => code,
    ),
    showEvents: countBy(
      entryKinds.filter((kind) => notices.includes(kind.split(" ")[1])).sort(),
      (kind) => kind,
    ),
    showRequests: countBy(
      shows.flatMap(({ requests }) => requests.map(({ kind, code }) => `${kind} ${code}`)).sort(),
      (kind) => kind,
    ),
    recordingReads: countBy(recordings, ({ code }) => code),
    recordingHoleCount: recordings.filter((s) => s.entries.some((e) => e.missedCount > 0)).length,
    replacements: countBy(
      history.getEvents("replacement_match").flatMap(({ replacements }) => replacements),
      ({ code }) => code,
    ),
    delayedDisconnectCount: countDelayedDisconnects(history),
    coldReadCount: history.getEvents("cold_read").length,
    datagramFaultCount: history.getEvents("datagram_fault").length,
    zoneProtectionCount: [...listZoneProtections(history)].filter(({ fault, zones }) =>
      zones.includes(fault.zone),
    ).length,
    upgradeTransactionCount: pauses.length,
    longestUpgradePauseMs: Math.round(Math.max(0, ...pauses)),
    restoredRecordCount: Object.keys(history.getEvents("restore")[0]?.records ?? {}).length,
  };
}

/** Fails a run that exercised too little for the other checks to mean anything. */
function* checkCoverage(history) {
  const summary = summarizeDeployment(history);
  const hasUpgrade = "upgrade-to" in history.getEvents("run")[0];
  const counts = {
    "changes of the main consumer": summary.changes[MAIN_CONSUMER],
    "changes of late consumers": summary.changes.late,
    listings: summary.listingCount,
    "updates through a relay": summary.showEvents["relayed update"],
    "updates of delayed spectators": summary.showEvents["delayed update"],
    "messages to spectators": summary.showEvents["relayed message"],
    "whole recordings": summary.recordingReads.ok,
    "resets of seats": summary.showRequests["reset ok"],
    "renewals of tokens": summary.showRequests["renew ok"],
    "replaced programs": summary.replacements.committed,
    "rejected programs": summary.replacements.program_rejected,
    "reads of imported records": summary.coldReadCount,
    "protected delegations in a lost zone": summary.zoneProtectionCount,
    "restored records": summary.restoredRecordCount,
    ...(hasUpgrade && { "transactions during the upgrade": summary.upgradeTransactionCount }),
    ...(hasUpgrade && { "starts of the old binary": history.getEvents("old_binary").length }),
  };
  for (const [name, count] of Object.entries(counts)) if (!count) yield [`no ${name}`];
}

export const DEPLOYMENT_CHECKS = {
  "P7 upgrade": checkUpgrade,
  "P8 order": checkFeedOrder,
  "P8 copies": checkFeedCopies,
  "P8 whole checkpoints": checkFeedCheckpoints,
  "P8 privacy": checkFeedPrivacy,
  "P9 subscribers": checkSubscribers,
  "P9 recordings": checkRecordings,
  "P9 delayed tokens": checkDelayedTokens,
  "show outcomes": checkShowOutcomes,
  presence: checkPresence,
  messages: checkMessages,
  seats: checkSeats,
  "program replacement": checkReplacements,
  "recovery timeouts": checkRecoveryTimeouts,
  zones: checkZones,
  "imported records": checkColdRecords,
  backups: checkBackups,
  "deployment coverage": checkCoverage,
};
