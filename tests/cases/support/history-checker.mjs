/** Checks a recorded history against the ledger's final state. It exempts no revert: each is attributed to its faults. */
import { sleep, waitUntil } from "./case.mjs";
import { fetchJson } from "./http.mjs";
import { ENTRY_FEE, MAX_JOINS, WALLET_BALANCE } from "./history-workload.mjs";

const isSubset = (marks, finalMarks) => marks.every((mark, id) => !mark || finalMarks[id]);

async function loadLineage(workload, match) {
  const latest = await workload.observer.getDelegation(match.name).catch(() => undefined);
  const lineage = [];
  for (let number = latest?.assignment.origin; number;) {
    const info = await workload.observer.getDelegation(number).catch(() => undefined);
    if (!info) break;
    lineage.push({
      ...info.assignment,
      executor: info.executor,
      sequence: info.committedSequence,
      revokeHeight: info.revokeHeight,
      endHeight: info.terms.endHeight,
      end: info.end,
    });
    number = info.end?.continuation.type === "successor" && info.end.continuation.value.number;
  }
  return lineage;
}

function checkTransactions(workload, match, final, report, count) {
  const byNumber = new Map(match.lineage.map((info) => [info.number, info]));
  const reads = match.reads.map(({ startTime, height, marks }) => ({ startTime, height, marks }));
  const idByPosition = new Map();
  const lastByWriter = new Map();
  for (const record of match.transactions) {
    const { id, code, applied, checkpoint } = record;
    count(`transaction ${applied ? "applied, " : ""}${code}`);
    const isPresent = final.marks[id] > 0;
    if (code === undefined)
      report(
        "P1 no outcome",
        `transaction ${id} of writer ${record.writer}, present: ${isPresent}`,
      );
    else if (code === "outcome_unknown")
      report("P1 outcome_unknown", `transaction ${id}: ${record.message}`);
    else if ((code === "committed") !== isPresent)
      report(
        "P1 wrong outcome",
        `transaction ${id}: ${code} (${record.message}), present: ${isPresent}`,
      );
    else if (applied && !["committed", "rolled_back"].includes(code))
      report("P1 third outcome", `transaction ${id}: applied, then ${code} (${record.message})`);
    if (record.mustFail && (applied || isPresent))
      report("guard", `transaction ${id} passed a false guard`);
    if (!record.mustFail && code === "operation_failed")
      report("wrong refusal", `transaction ${id}: ${record.message}`);
    if (checkpoint && !(checkpoint.sequence <= byNumber.get(checkpoint.delegation)?.sequence))
      report("P1 checkpoint", `transaction ${id}: ${JSON.stringify(checkpoint)}`);
    if (
      checkpoint &&
      reads.some(
        (read) =>
          (read.startTime > record.endTime || read.height >= checkpoint.height) && !read.marks[id],
      )
    )
      report("P3 stale read", `transaction ${id}`);
    if (!applied) continue;
    const info = byNumber.get(applied.delegation);
    if (record.sendTime > workload.endTimeByNumber.get(applied.delegation))
      report("P2 applied after end", `transaction ${id}`);
    if (code === "rolled_back" && !info?.end?.isReverted)
      report("rollback without revert", `transaction ${id} on ${applied.delegation}`);
    if (!applied.isSequenceExact) continue;
    const position = `${applied.delegation}.${applied.sequence}`;
    if (idByPosition.has(position))
      report("sequence acknowledged twice", `${position}: ${idByPosition.get(position)} and ${id}`);
    idByPosition.set(position, id);
    const previous = lastByWriter.get(record.writer);
    if (previous?.delegation === applied.delegation && previous.sequence >= applied.sequence)
      report("order", `transaction ${id}`);
    lastByWriter.set(record.writer, applied);
    const isKept = applied.sequence <= info?.sequence;
    if (isKept ? !isPresent : isPresent && !match.options.replay)
      report(
        "P1 sequence",
        `transaction ${id} at ${position}, checkpoint ${info?.sequence}, present: ${isPresent}`,
      );
  }
}

function checkReads(match, outcomeHeight, report) {
  const completions = match.reads.map(({ endTime, height }) => ({ endTime, height }));
  const textByHeight = new Map();
  let previous;
  for (const read of match.reads.toSorted((a, b) => a.height - b.height)) {
    const source = `${read.node} at ${read.height}`;
    if (read.problem) report("P3 mixed read", `${source}: ${read.problem}`);
    if (previous && !isSubset(previous.marks, read.marks)) report("P3 regression", source);
    if (completions.some((other) => other.endTime < read.startTime && other.height > read.height))
      report("stale read", source);
    if (read.marks.length && read.wallet + read.pool + read.winner !== WALLET_BALANCE)
      report("conservation", `${source}: ${read.wallet} + ${read.pool} + ${read.winner}`);
    if (
      new Set(read.locks.slice(0, 6)).size > 1 ||
      read.locks.some((lock) => lock && lock !== read.locks[0])
    )
      report("locks", `${source}: ${read.locks}`);
    const isAnonymous = read.node && read.node !== "watch";
    if (isAnonymous && read.hasSecret) report("privacy", source);
    if (!isAnonymous && read.hasSecret !== (read.count > 0 && !(read.height >= outcomeHeight)))
      report(
        "temporary record",
        `${source}: present ${read.hasSecret}, outcome at ${outcomeHeight}`,
      );
    const text = JSON.stringify([read.count, read.wallet, read.pool, read.players, read.locks]);
    if ((textByHeight.get(read.height) ?? text) !== text)
      report("two states", `${source}: ${text} and ${textByHeight.get(read.height)}`);
    textByHeight.set(read.height, text);
    previous = read;
  }
}

function checkEvents(match, final, report, count) {
  const outcome = match.lineage.at(-1)?.end?.continuation.value;
  for (const event of match.events) {
    const { type, summary, code } = event;
    count(event.isCall ? `call ${type} ${code}` : `event ${type}`);
    if (event.isCall && !code) report("call never returns", `${type} at ${event.time.toFixed(1)}`);
    if (summary?.problem) report("state", `${type}: ${summary.problem}`);
    if (summary && summary.joinMask & ~summary.pool)
      report("key without fee", `${type}: keys ${summary.joinMask}, pool ${summary.pool}`);
    if (type === "rolled_back") {
      const info = match.lineage.findLast(
        (info) =>
          info.number <= summary.delegation &&
          info.end?.isReverted &&
          info.sequence <= summary.count,
      );
      if (info?.sequence !== summary.count || !isSubset(summary.marks, final.marks))
        report(
          `P1 kept state${match.options.replay ? " (replay)" : ""}`,
          `${summary.delegation}.${summary.count}, checkpoint ${info?.sequence}`,
        );
      if (!match.lineage.some((info) => info.end?.isReverted))
        report("rollback without revert", `writer ${event.writer}`);
    }
    if (type === "read" && summary) {
      const missing = match.transactions.find(
        ({ applied, id }) =>
          applied?.time < event.time &&
          applied.delegation === summary.delegation &&
          !summary.marks[id],
      );
      if (missing) report("stale executor read", `transaction ${missing.id}`);
    }
    if (type === "probe" && code === "ok") {
      const height = parseInt(event.version);
      if (match.lineage.some((info) => info.startHeight < height && !(info.end?.height <= height)))
        report("P2 direct write", event.version);
    }
    if (type === "abandon" && code === "ok" && outcome?.type !== "abandoned")
      report("abandon succeeded", `outcome ${outcome?.type}`);
  }
  const probes = match.events.filter((event) => event.type === "probe");
  const countProbes = (...codes) => probes.filter((event) => codes.includes(event.code)).length;
  if (
    final.probe < countProbes("ok") ||
    final.probe > countProbes("ok", "outcome_unknown", undefined)
  )
    report("P2 probe count", `${final.probe}`);
  const delegateCodes = match.events
    .filter((event) => event.type === "delegate")
    .map((event) => event.code);
  if (
    match.lineage.length &&
    !delegateCodes.some((code) =>
      ["ok", "outcome_unknown", "stale_delegation", undefined].includes(code),
    )
  )
    report("delegate", `${delegateCodes}`);
  if (outcome?.type)
    for (const writer of match.writers)
      if (!writer.closeTime) report("handle never closes", `${writer.role} ${writer.id}`);
}

function checkPayments(workload, match, final, report, count) {
  const outcomes = workload.outcomes.filter((entry) => entry.name === match.name);
  const isTerminal = match.lineage.at(-1)?.end?.continuation.type === "terminal";
  if (outcomes.length !== Number(isTerminal)) report("outcomes", `${outcomes.length} outcomes`);
  if (!isTerminal)
    return (
      match.lineage.length &&
      match.writers.length &&
      report("match has no outcome", JSON.stringify(match.lineage.at(-1)))
    );
  const { type, value } = match.lineage.at(-1).end.continuation.value;
  count(`outcome ${type}`);
  const present = match.transactions.filter((record) => final.marks[record.id]);
  const finishIds = present
    .filter((record) => record.isFinish)
    .map((record) => record.id)
    .join();
  if (finishIds !== (type === "finished" ? Buffer.from(value).toString() : ""))
    report("finish result", `${type}, finishes ${finishIds}`);
  if (final.winner !== (type === "finished" ? ENTRY_FEE : 0))
    report("payout", `${type}, winner ${final.winner}`);
  if (type !== "finished" && final.wallet !== WALLET_BALANCE)
    report("refund", `${type}, wallet ${final.wallet}`);
  if (final.locks.some(Boolean)) report("locked after outcome", `${final.locks}`);
  for (let index = 0; index < MAX_JOINS; index++) {
    const touchCount = present.filter((record) => record.touchIndex === index).length;
    if (final.players[index] !== touchCount)
      report("added key", `player${index} is ${final.players[index]}, expected ${touchCount}`);
    const codes = match.joins[index]?.codes ?? [];
    const isCharged = Boolean(final.pool & (1 << index));
    if (type !== "finished") continue;
    if (codes.includes("ok") && !isCharged) report("join not charged", `join ${index}: ${codes}`);
    if (
      isCharged &&
      !codes.some((code) => ["ok", "outcome_unknown", "already_added"].includes(code))
    )
      report("refused join charged", `join ${index}: ${codes}`);
  }
}

function checkLineage(match, report) {
  for (const [index, { number, end, revokeHeight, endHeight }] of match.lineage.entries()) {
    if (end && revokeHeight && end.height > revokeHeight + 21)
      report("late end", `delegation ${number}`);
    if (end?.isReverted && end.reason === "revoked" && end.height < revokeHeight + 15)
      report("early revert", `delegation ${number}`);
    if (end?.reason === "timed_out" && end.height < endHeight)
      report("early timeout", `delegation ${number}`);
    if (match.lineage[index + 1]?.startHeight < end?.height)
      report("P2 overlap", `delegation ${number}`);
  }
  for (const { id, writer } of match.transactions.filter(
    (record) => record.applied && record.code === "rolled_back",
  )) {
    if (!match.events.some((event) => event.type === "rolled_back" && event.writer === writer))
      report("unreported rollback", `transaction ${id}`);
  }
}

export function checkBlocks(workload, blockByHeight, writesPerSecond) {
  for (const [height, block] of blockByHeight) {
    const intervalMs = block.sealed_unix_ms - blockByHeight.get(height - 1)?.sealed_unix_ms;
    // Both times are rounded down to milliseconds.
    if (intervalMs < 399)
      workload.addViolation("block interval", undefined, `block ${height} after ${intervalMs} ms`);
    if (block.write_count > writesPerSecond * 0.4)
      workload.addViolation(
        "write budget",
        undefined,
        `block ${height} has ${block.write_count} writes`,
      );
  }
}

/** Attributes reverts, waits and block stalls to the latest fault that began before them. */
function attributeToFaults(workload, faults, blockTimes) {
  const findFault = (time) =>
    faults.findLast((fault) => fault.startTime <= time) ?? faults[0] ?? {};
  const raise = (fault, field, seconds) =>
    (fault[field] = Math.max(fault[field] ?? 0, Number(seconds.toFixed(1))));
  const getBlockTime = (height) => blockTimes.find((entry) => entry.height >= height)?.time;
  blockTimes.forEach(
    ({ time }, index) =>
      index &&
      raise(
        findFault(blockTimes[index - 1].time + 0.6),
        "maxBlockGap",
        time - blockTimes[index - 1].time,
      ),
  );
  for (const { sendTime, endTime = 1e4 } of workload.directWrites)
    raise(findFault(sendTime + 0.5), "maxWriteWait", endTime - sendTime);
  for (const match of workload.matches) {
    for (const read of match.reads)
      if (!read.node)
        raise(findFault(read.startTime + 0.1), "maxReadWait", read.endTime - read.startTime);
    for (const { number, end, executor, revokeHeight } of match.lineage) {
      if (!end?.isReverted && (end?.reason !== "revoked" || match.hasChurn)) continue;
      const time = getBlockTime(end.height);
      const fault = findFault(time);
      const isExplicit =
        revokeHeight &&
        match.events.some(
          (event) =>
            ["revoke", "abandon"].includes(event.type) &&
            event.time < time &&
            !(event.endTime < getBlockTime(revokeHeight) - 30),
        );
      const label = `${executor} ${end.reason}${end.isReverted ? "" : " automatically, without a revert"}${isExplicit ? " explicit" : ""}${fault.protectedNumbers?.has(number) ? " PROTECTED" : ""}`;
      ((fault.reverts ??= {})[label] ??= []).push(`${match.name}#${number}`);
      raise(fault, "lastRevertSeconds", time - fault.startTime);
    }
    if (match.hasChurn) continue;
    for (const { sendTime, applied, endTime } of match.transactions.filter(
      (record) => !record.isFinish,
    )) {
      raise(
        findFault(sendTime + 0.2),
        match.options.standby ? "maxStandbyWait" : "maxWait",
        (applied?.time ?? endTime ?? 1e4) - sendTime,
      );
    }
  }
}

export async function checkHistory(workload, faults, blockTimes) {
  const counts = { ...workload.counts, matches: workload.matches.length, reads: 0 };
  const count = (name) => (counts[name] = (counts[name] ?? 0) + 1);
  const queue = [...workload.matches];
  await Promise.all(
    Array.from({ length: 16 }, async () => {
      for (let match; (match = queue.pop());) {
        match.lineage = await loadLineage(workload, match);
        match.final = await waitUntil(
          `final read of ${match.name}`,
          60000,
          () => workload.readMatch(match),
          { retriesErrors: true },
        );
      }
    }),
  );
  for (const match of workload.matches) {
    const report = (promise, detail) => workload.addViolation(promise, match, detail);
    counts.reads += match.reads.length;
    checkTransactions(workload, match, match.final, report, count);
    checkReads(match, workload.outcomes.find((entry) => entry.name === match.name)?.height, report);
    checkLineage(match, report);
    checkEvents(match, match.final, report, count);
    checkPayments(workload, match, match.final, report, count);
    await sleep(0);
  }
  const valueByKey = new Map();
  for await (const page of workload.observer.listRecords("direct/"))
    page.keys.forEach((key) => valueByKey.set(key, Number(page.getInteger(key))));
  for (const { id, code, isResolved } of workload.directWrites) {
    count(`direct write ${code}${isResolved ? " (resolved)" : ""}`);
    const value = valueByKey.get(`direct/${id}`) ?? 0;
    if (value > 1 || (code && code !== "outcome_unknown" && value !== Number(code === "ok")))
      workload.addViolation("write outcome", undefined, `write ${id}: ${code}, value ${value}`);
  }
  const versions = workload.directWrites.map((write) => write.version).filter(Boolean);
  const numbers = workload.matches.flatMap((match) => match.lineage.map((info) => info.number));
  if (new Set(versions).size < versions.length || new Set(numbers).size < numbers.length)
    workload.addViolation("uniqueness", undefined, "a version or delegation number repeats");
  if (
    workload.outcomes.some(
      (entry, index) => index && entry.cursor <= workload.outcomes[index - 1].cursor,
    )
  )
    workload.addViolation("outcomes", undefined, "cursors do not ascend");
  for (const node of workload.cluster.ledgerNodes) {
    const status = await fetchJson(`${node.http}/v1/status`, 5000);
    if (status?.divergence_count !== 0)
      workload.addViolation("divergence", undefined, `${node.name}: ${JSON.stringify(status)}`);
  }
  attributeToFaults(workload, faults, blockTimes);
  return counts;
}
