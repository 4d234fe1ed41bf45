/** The checks of P9, recordings, presence, messages and seats. They yield what `checks.js` does. */
import { groupBy, isExpired, listPairs } from "./history.js";
import { getWeight } from "./shows.js";

/** The promised 5 s, and 1 s for the delivery and the sampling. */
const MAX_PRESENCE_DELAY_MS = 6000;
/** Blocks this far apart make commits late, and an executor throttles until `THROTTLE_MS` afterwards. */
const MIN_STALL_MS = 1000;
const THROTTLE_MS = 2000;
/** What the executor's new registration and its upload may take of a recovery timeout. */
const RECOVERY_MARGIN_MS = 5000;
/** No fault keeps an executor from every archive for longer. */
const MAX_UPLOAD_DELAY_MS = 20000;

const hasState = ({ sum }) => sum !== undefined;
const isSameState = (left, right) => left.sequence === right.sequence && left.sum === right.sum;
const isNextState = (earlier, later) =>
  later.sequence === earlier.sequence + 1 && later.sum === earlier.sum + getWeight(later.id);
const getFinalState = ({ ids }) => ({
  sequence: ids.length,
  sum: ids.reduce((sum, id) => sum + getWeight(id), 0),
});
const isLostState = (show, { id }) => id >= 0 && !show.ids.includes(id);

/** Each stream that `isIncluded`, with its show and the fields that identify it in a finding. */
export function* listStreams(history, isIncluded) {
  const replays = groupBy(history.getEvents("show_replay"), ({ name }) => name);
  for (const show of history.getEvents("show")) {
    const streams = [...show.streams, ...replays.get(show.name).map(({ stream }) => stream)];
    for (const stream of streams.filter(isIncluded)) {
      yield [show, stream, { name: show.name, viewer: stream.viewer, delayMs: stream.delayMs }];
    }
  }
}

/** P1 for a show's transactions, which include those that `maxQueueDelayMs` or a reset has refused. */
export function* checkShowOutcomes(history) {
  for (const { name, ids, count, transactions } of history.getEvents("show")) {
    if (count !== ids.length) yield [`expected ${ids.length} distinct transactions`, name, count];
    for (const t of transactions) {
      if (ids.includes(t.id) !== (t.code === "ok")) {
        yield ["the outcome disagrees with the ledger", name, t];
      } else if (t.appliedAt && !["ok", "rolled_back"].includes(t.code)) {
        yield ["applied, but neither committed nor rolled back", name, t];
      }
    }
  }
}

/** Each state follows the previous one, unless the subscriber was told of dropped updates or a rollback. */
export function* checkSubscribers(history) {
  for (const [show, stream, evidence] of listStreams(history, (s) => !s.isRecording)) {
    let [previous, hasDropped, lost] = [undefined, false, undefined];
    for (const entry of stream.entries) {
      hasDropped ||= entry.type === "updates_dropped";
      if (!hasState(entry)) continue;
      if (entry.count !== entry.sequence || entry.markCount !== entry.sequence) {
        yield ["a state does not have its sequence's transactions", evidence, entry];
      }
      if (entry.type === "rolled_back") {
        if (isLostState(show, entry)) yield ["a rollback kept a lost update", evidence, entry];
        lost = undefined;
      } else if (previous) {
        const isExpected = entry.type === "update" ? isNextState : isSameState;
        if (!isExpected(previous, entry) && !hasDropped) {
          yield ["a silent gap", evidence, previous, entry];
        }
        if (lost && entry.delegation !== lost.delegation) {
          yield ["a successor's state followed a lost one without `rolled_back`", evidence, lost];
          lost = undefined;
        }
      }
      if (isLostState(show, entry)) lost = entry;
      [previous, hasDropped] = [entry, false];
    }
    if (!stream.closesAtEnd) continue;
    if (!stream.hasClosed) yield ["the handle outlived the outcome", evidence, previous];
    else if (stream.entries.findLast(({ code }) => code)?.code !== "stale_delegation") continue;
    else if (lost) yield ["the handle ended on a lost state", evidence, lost];
    else if (!hasDropped && !isSameState(previous, getFinalState(show))) {
      yield ["the last updates are missing without notice", evidence, previous];
    }
  }
}

/** Whether an executor that served `name` was killed, which alone may leave a hole in its recording. */
function mayHaveHole(history, name) {
  return history.allDelegationsByName.get(name).some((delegation) => {
    const start = history.timeline.getTime(delegation.startHeight);
    const end = history.timeline.getTime(delegation.endedHeight) + MAX_UPLOAD_DELAY_MS;
    return history
      .listPrimaries(delegation)
      .flatMap(history.faultsByNode.get)
      .some((fault) => fault.action === "kill" && fault.at > start && fault.start < end);
  });
}

/** A recording has every committed transaction and no other, or marks a hole. */
export function* checkRecordings(history) {
  for (const [show, stream, evidence] of listStreams(history, (s) => s.isRecording)) {
    const { entries: frames, code } = stream;
    for (const [earlier, later] of listPairs(frames)) {
      const isMarked = later.missedCount === later.sequence - earlier.sequence - 1;
      if (!isMarked || (later.missedCount === 0 && !isNextState(earlier, later))) {
        yield ["a frame does not follow its predecessor", evidence, earlier, later];
      }
    }
    for (const frame of frames) {
      const t = show.transactions[frame.id];
      if (isLostState(show, frame)) yield ["a frame was rolled back", evidence, frame];
      else if (
        frame.count !== frame.frameSequence ||
        (t?.sequence ?? frame.count) !== frame.count
      ) {
        yield ["a frame has another sequence than its acknowledgement", evidence, frame, t];
      }
    }
    if (frames[0] && frames[0].sequence !== frames[0].missedCount) {
      yield ["the start is missing without a mark", evidence, frames[0]];
    }
    if (code === "ok" && !(frames[0] && isSameState(frames.at(-1), getFinalState(show)))) {
      yield ["the recording ends before the last transaction", evidence, frames.at(-1)];
    }
    if (!["ok", "gap", "unavailable"].includes(code)) yield ["a read failed", evidence, code];
    const hasHole = code === "gap" || frames.some(({ missedCount }) => missedCount > 0);
    if (hasHole && !mayHaveHole(history, show.name)) {
      yield ["a hole without the death of an executor", evidence, code];
    }
  }
}

/** A delayed token shows only committed states that are as old as its delay, and nothing elsewhere. */
export function* checkDelayedTokens(history) {
  for (const [show, { entries, delayMs }, evidence] of listStreams(history, (s) => s.delayMs)) {
    for (const entry of entries) {
      const ageMs = entry.at - show.transactions[entry.id]?.start;
      if (ageMs < delayMs) yield [`a state was shown after ${ageMs} ms`, evidence, entry];
      if (isLostState(show, entry) || ["message", "rolled_back"].includes(entry.type)) {
        yield ["a delayed spectator got what is not committed", evidence, entry];
      }
    }
  }
  for (const { name, requests, delayedRead } of history.getEvents("show")) {
    if (requests.some(({ kind, code }) => kind === "delayed_join" && code === "ok")) {
      yield ["a delayed token opened on an executor", name];
    }
    const isPublic = history.outcomesByName.get(name)[0]?.height <= delayedRead?.readHeight;
    if (delayedRead?.hasValues && !isPublic) yield ["a delayed token read a private record", name];
  }
}

function isRecipient({ slot }, { slots, observers = !slots }) {
  return slot === undefined ? observers : (slots?.includes(slot) ?? true);
}

/** A message reaches only its recipients, at most once, in its sender's order, and after earlier updates. */
export function* checkMessages(history) {
  for (const [show, stream, evidence] of listStreams(history, (s) => !s.isRecording)) {
    const lastIds = {};
    let state;
    for (const entry of stream.entries) {
      if (hasState(entry)) state = entry;
      if (entry.type === "updates_dropped") state = undefined;
      if (entry.type !== "message") continue;
      const message = show.messages[entry.message];
      if (!["ok", "outcome_unknown"].includes(message?.code) || message.sender === "leaving") {
        yield ["a message was refused, forbidden or never sent", evidence, entry, message];
        continue;
      }
      if (!isRecipient(stream, message)) yield ["not a recipient", evidence, message];
      if (message.id <= lastIds[message.sender]) yield ["repeated or reordered", evidence, message];
      lastIds[message.sender] = message.id;
      const earlier = show.transactions[message.afterId];
      if (state && earlier?.delegation === state.delegation && state.sequence < earlier.sequence) {
        yield ["a message overtook an update", evidence, message, state];
      }
    }
  }
}

/** An executor counts no silence while the chain stalls, and while it throttles its output afterwards. */
function listStalls(history) {
  return [...listPairs(history.getEvents("block"))]
    .filter(([earlier, later]) => later.sealedMs - earlier.sealedMs > MIN_STALL_MS)
    .map((blocks) => blocks.map(({ height }) => history.timeline.getTime(height)))
    .map(([start, end]) => ({ start, end: end + THROTTLE_MS }));
}

/** Each slot whose presence was wrong for longer than the limit, which restarts after each of `pauses`. */
function* listWrongSlots({ name, samples }, pauses) {
  for (const slot of [1, 2, 3, 4]) {
    let since;
    for (const sample of samples) {
      const { at, view, present, absent } = sample;
      const isWrong = view && (view.includes(slot) ? absent : present).includes(slot);
      const isPaused = pauses.some(({ start, end }) => start <= at && end > since);
      since = isWrong ? (isPaused ? at : (since ?? at)) : undefined;
      if (at - since > MAX_PRESENCE_DELAY_MS) {
        yield [`the presence of slot ${slot} stayed wrong`, name, sample];
        break;
      }
    }
  }
}

/** The failovers and moves of `show`, each of which restarts the limit until bug 378 is fixed. */
function listMoves({ streams }) {
  return streams
    .filter(({ viewer }) => viewer === "owner")
    .flatMap(({ entries }) => entries.filter(({ type }) => type === "opened"))
    .map(({ at }) => ({ start: at, end: at }));
}

/** The wrong presences that `checkPresence` accepts only because of bug 378. */
export function countDelayedDisconnects(history) {
  const stalls = listStalls(history);
  const countExcused = (show) =>
    [...listWrongSlots(show, stalls)].length -
    [...listWrongSlots(show, [...stalls, ...listMoves(show)])].length;
  return history.getEvents("show").reduce((sum, show) => sum + countExcused(show), 0);
}

export function* checkPresence(history) {
  for (const [, { entries, slot }, evidence] of listStreams(history, (s) => !s.isRecording)) {
    const events = entries.filter(({ type }) => type === "presence");
    if (events.some((event) => slot === undefined || event.slot === slot)) {
      yield ["presence reached an observer or its own slot", evidence];
    }
    for (const slotEvents of groupBy(events, (event) => event.slot).values()) {
      if (slotEvents.some(({ isConnected }, index) => isConnected !== (index % 2 === 0))) {
        yield ["a slot's events do not alternate", evidence, slotEvents];
      }
    }
  }
  const stalls = listStalls(history);
  for (const show of history.getEvents("show")) {
    const { name, samples } = show;
    yield* listWrongSlots(show, [...stalls, ...listMoves(show)]);
    // The steady player was connected for the last 3 s, so no silence can explain this.
    for (const [earlier, later] of listPairs(samples)) {
      if (!earlier.view?.includes(1) || later.view?.includes(1) !== false) continue;
      const recent = samples.filter(({ at }) => at <= later.at && later.at - at < 3000);
      if (recent.every(({ present }) => present.includes(1))) {
        yield ["a connected player was reported as gone", name, later];
      }
    }
  }
}

/** A reset ends the old tokens for good and runs once. A renewed token outlives the first. */
export function* checkSeats(history) {
  for (const { name, ids, transactions, requests, streams } of history.getEvents("show")) {
    const findSuccess = (kind) => requests.find((r) => r.kind === kind && r.code === "ok");
    const reset = findSuccess("reset");
    const isLate = (t) => t.writer === "replaced" && t.start > reset?.at;
    const late = transactions.find((t) => isLate(t) && (t.appliedAt || ids.includes(t.id)));
    if (late) yield ["a player wrote after its seat was reset", name, late];
    if (findSuccess("old_token")) yield ["a token from before the reset opened the slot", name];
    const wasRefused = (viewer) =>
      streams
        .find((stream) => stream.viewer === viewer)
        ?.entries.some(({ code }) => ["unauthorized", "displaced"].includes(code));
    if (wasRefused("successor")) yield ["the seat's new holder was removed", name];
    if (requests.some(({ kind, code }) => kind === "join_successor" && code === "unauthorized")) {
      yield ["a token from after the reset was refused", name];
    }
    if (findSuccess("renew") && wasRefused("steady")) yield ["a renewed token ended", name];
  }
}

/** A show whose executor returns well within the recovery timeout loses nothing. Nobody else writes its keys. */
export function* checkRecoveryTimeouts(history) {
  for (const { name, terms, transactions } of history.getEvents("show")) {
    const delegations = terms.recoveryTimeoutMs ? history.allDelegationsByName.get(name) : [];
    for (const delegation of delegations.filter((d) => isExpired(d) && !d.recovered)) {
      const revertTime = history.timeline.getTime(delegation.endedHeight);
      const deadline = revertTime + terms.recoveryTimeoutMs;
      const start = history.timeline.getTime(delegation.startHeight);
      const isExcuse = (fault) =>
        fault.at > start &&
        fault.start < deadline &&
        (["kill", "drain"].includes(fault.action) || fault.at > deadline - RECOVERY_MARGIN_MS);
      const isRevoked = (revoke) => revoke.name === name && revoke.at < deadline;
      if (history.faultsByNode.get(delegation.executor).some(isExcuse)) continue;
      if (history.getEvents("revoke").some(isRevoked)) continue;
      const isLost = (t) => t.delegation === delegation.number && t.code !== "ok";
      if (transactions.some(isLost)) yield ["not recovered", delegation];
    }
  }
}
