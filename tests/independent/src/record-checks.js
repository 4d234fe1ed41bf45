/** The checks of refusals, bursts, joins, and temporary and private records. They yield what `checks.js` does. */
import { BURST_BALANCE, BURST_FEE } from "./bursts.js";
import { ESCROW_PLAYERS, JOIN_FEE } from "./escrows.js";
import { groupBy, isActiveAt, listPairs } from "./history.js";
import { INITIAL_BALANCE } from "./table.js";

export function* checkRefusals(history) {
  for (const request of history.getEvents("invalid_request")) {
    const [delegation] = history.allDelegationsByName.get(request.name);
    if (request.code === "ok" || delegation) yield ["an invalid request succeeded", request];
  }
  for (const listing of history.getEvents("refused_records")) {
    if (listing.keys.length > 0) yield ["a refused request wrote a record", listing];
  }
}

/** The results that one call of a burst may have, whatever the rest of its batch does. */
function listAllowedCodes({ kind }, isKeyShared) {
  const codes = ["outcome_unknown", "overloaded", "unavailable"];
  if (isKeyShared) codes.push("delegated");
  const isInvalid = ["failed_guard", "overdraft"].includes(kind);
  return [...codes, ...(isInvalid ? ["operation_failed"] : ["ok", "stale_delegation"])];
}

export function* checkBursts(history) {
  const requests = history.getEvents("burst_request");
  const getDelegations = history.allDelegationsByName.get;
  for (const group of groupBy(requests, ({ poolKey }) => poolKey).values()) {
    const names = [...new Set(group.map(({ name }) => name))];
    const delegations = names.flatMap(getDelegations).sort((a, b) => a.number - b.number);
    for (const [earlier, later] of listPairs(delegations)) {
      if (isActiveAt(earlier, later.startHeight)) yield ["overlapping delegations", earlier, later];
    }
    for (const request of group) {
      const isKeyShared = delegations.some(({ name }) => name !== request.name);
      const allowedCodes = listAllowedCodes(request, isKeyShared);
      if (!request.codes.every((code) => allowedCodes.includes(code))) {
        yield [`expected one of the codes ${allowedCodes}`, request];
      }
    }
  }
  for (const calls of groupBy(requests, ({ name }) => name).values()) {
    const [first] = getDelegations(calls[0].name);
    const hasCode = (code) => calls.some(({ codes }) => codes.includes(code));
    const isGranted = hasCode("ok") || hasCode("stale_delegation");
    if (first ? !isGranted && !hasCode("outcome_unknown") : isGranted) {
      yield ["the result disagrees with the ledger", calls, first];
    } else if (calls.some(({ origin }) => origin !== undefined && origin !== first.origin)) {
      yield ["a handle has another name's delegation", calls, first];
    }
  }
  const requestsByBurst = groupBy(requests, ({ burst }) => burst);
  for (const { burst, height, amounts } of history.getEvents("burst")) {
    const expectedAmounts = {};
    for (const { name, walletKey, poolKey } of requestsByBurst.get(burst)) {
      if (!(getDelegations(name)[0]?.startHeight <= height)) continue;
      const fee = history.outcomesByName.get(name)[0]?.height <= height ? 0 : BURST_FEE;
      expectedAmounts[walletKey] = BURST_BALANCE - fee;
      expectedAmounts[poolKey] ||= fee;
    }
    for (const key of Object.keys({ ...amounts, ...expectedAmounts })) {
      const [actual, expected] = [amounts[key], expectedAmounts[key]];
      if (actual !== expected) yield ["wrong balance", { key, height, actual, expected }];
    }
  }
}

/** The charges that agree with the results of one player's identical joins, in a finished match. */
function listAllowedCharges(history, { name, player, codes }) {
  if (codes.includes("ok")) return [JOIN_FEE];
  if (codes.includes("join_refunded")) return [0];
  if (codes.includes("already_added")) return [JOIN_FEE];
  if (!codes.includes("outcome_unknown")) return [0];
  const isTaken = history.hasFinalKey(name, `seat/${player}`);
  return isTaken === null ? [0, JOIN_FEE] : [isTaken ? JOIN_FEE : 0];
}

export function* checkJoins(history) {
  const joinsByName = groupBy(history.getEvents("escrow_join"), ({ name }) => name);
  for (const listing of history.getEvents("escrow")) {
    const isFinished = history.outcomesByName.get(listing.name)[0]?.outcome === "finished";
    for (const join of joinsByName.get(listing.name)) {
      const charge = INITIAL_BALANCE - listing.amounts[`wallet/${join.player}`];
      const finalCharges = isFinished ? listAllowedCharges(history, join) : [0];
      const allowedCharges = listing.isFinal ? finalCharges : [0, JOIN_FEE];
      if (!allowedCharges.includes(charge)) {
        yield [`expected a charge of ${allowedCharges.join(" or ")}`, join, listing];
      }
    }
  }
}

export function* checkTemporaryRecords(history) {
  const expectedTotal = INITIAL_BALANCE * (ESCROW_PLAYERS.length + 1);
  for (const listing of history.getEvents("escrow")) {
    const keys = Object.keys(listing.amounts);
    const balanceKeys = keys.filter((key) => !key.startsWith("temporary/unit/"));
    const total = balanceKeys.reduce((sum, key) => sum + listing.amounts[key], 0);
    if (total !== expectedTotal) yield [`expected a total of ${expectedTotal}`, total, listing];
    const [start] = history.allDelegationsByName.get(listing.name);
    const [outcome] = history.outcomesByName.get(listing.name);
    const isLive = start?.startHeight <= listing.height && !(outcome?.height <= listing.height);
    if (keys.some((key) => key.startsWith("temporary/")) !== isLive) {
      yield ["expected temporary records exactly until the outcome", listing, outcome];
    }
  }
}

export function* checkPrivateRecords(history) {
  for (const answer of history.getEvents("private_answer")) {
    for (const { name, index } of answer.hands) {
      const isReadable = answer.reader === "player" && index === 0;
      const [outcome] = history.outcomesByName.get(name);
      if (!isReadable && !(outcome?.height <= answer.height)) {
        yield ["a private value was shown before the outcome", answer, outcome];
      }
    }
  }
  for (const read of history.getEvents("published")) {
    if (!read.isPublic) yield ["a record is withheld after the outcome", read];
  }
}
