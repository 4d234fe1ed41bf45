/** The checks of payments, changing keys, programs and tokens. They yield what `checks.js` does. */
import { groupBy, isActiveAt, listPairs } from "./history.js";
import { PLAYERS, RAKE, STAKE, TIP } from "./markets.js";
import { INITIAL_BALANCE } from "./table.js";

/** Each listing of a market, with the state of that market's matches at its height. */
function* listMarkets(history) {
  const matchesByMarket = groupBy(history.getEvents("market_match"), ({ market }) => market);
  const joinsByName = groupBy(history.getEvents("market_join"), ({ name }) => name);
  for (const listing of history.getEvents("market")) {
    const { height } = listing;
    const matches = matchesByMarket.get(listing.market).map((match) => {
      const delegations = history.allDelegationsByName.get(match.name);
      return {
        ...match,
        joins: joinsByName.get(match.name),
        hasStarted: delegations[0]?.startHeight <= height,
        holder: delegations.find((d) => isActiveAt(d, height)),
        isReserved: delegations.some((d) => history.isReservedAt(d, height)),
        outcome: history.outcomesByName.get(match.name).find((o) => o.height <= height)?.outcome,
      };
    });
    yield { ...listing, matches: matches.filter(({ hasStarted }) => hasStarted) };
  }
}

/** Returns the amounts that the fees, tips, prizes and refunds up to a listing's height leave. */
function calculateAmounts(history, { records, matches }) {
  const amounts = Object.fromEntries(PLAYERS.map((p) => [`wallet/${p}`, INITIAL_BALANCE]));
  const moveAmount = (source, target, amount) => {
    amounts[source] -= amount;
    amounts[target] = (amounts[target] ?? 0) + amount;
  };
  for (const { name, match, fees, winner, outcome, joins } of matches) {
    const poolKey = `pool/${match}`;
    const isRefunded = outcome !== undefined && outcome !== "finished";
    if (!isRefunded) fees.forEach((fee) => moveAmount(`wallet/${fee.player}`, poolKey, fee.amount));
    if (outcome === "finished") {
      moveAmount(poolKey, "treasury", RAKE);
      moveAmount(poolKey, `wallet/${winner}`, amounts[poolKey]);
    }
    for (const player of PLAYERS) {
      const [stakeKey, tipKey] = [`stake/${match}/${player}`, `arena/${match}/tip/${player}`];
      // A finish that overtakes a join refunds it. Only its caller may not have learned of that.
      const code = joins.find((join) => join.player === player)?.code;
      const isOvertaken =
        outcome === "finished" &&
        (code === "join_refunded" ||
          (code === "outcome_unknown" &&
            !(history.hasFinalKey(name, stakeKey) ?? records[stakeKey]?.value !== 0)));
      if (records[stakeKey] && !isRefunded && !isOvertaken) {
        moveAmount(`wallet/${player}`, stakeKey, STAKE);
      }
      if (records[tipKey]) moveAmount(`wallet/${player}`, tipKey, TIP);
    }
  }
  return amounts;
}

/** The expected amounts have a constant total, so this also checks conservation. */
export function* checkPayments(history) {
  for (const listing of listMarkets(history)) {
    const { market, height, records, matches } = listing;
    const amounts = calculateAmounts(history, listing);
    const isResumable = ({ holder, outcome }) => !holder && !outcome;
    for (const key of new Set([...Object.keys(amounts), ...Object.keys(records)])) {
      const { value = 0, held = 0, lock } = records[key] ?? {};
      const evidence = { market, height, key, value, held };
      if (typeof value === "number" && value + held !== (amounts[key] ?? 0)) {
        yield [`expected the amount ${amounts[key] ?? 0}`, evidence];
      }
      if (held > 0 && !lock && !matches.some(isResumable)) {
        yield ["a credit is held for a free record", evidence];
      }
    }
  }
  for (const finish of history.getEvents("market_finish")) {
    const [outcome] = history.outcomesByName.get(finish.name);
    if ((finish.code === "committed") !== (outcome?.outcome === "finished")) {
      yield ["the result of a finish disagrees with the outcome", finish, outcome];
    }
  }
}

/** Yields the records of `match` that do not belong to one checkpoint with its pool. */
function* checkKeySet({ market, height, records }, { match, holder, outcome, isReserved }) {
  const pool = records[`pool/${match}`];
  const evidence = { market, height, match, pool };
  const arenaKeys = Object.keys(records).filter((key) => key.startsWith(`arena/${match}/`));
  const unitKeys = arenaKeys.filter((key) => key.includes("/unit/"));
  if (unitKeys.join() !== (pool.count > 0 ? `arena/${match}/unit/${pool.count}` : "")) {
    yield ["the records under a prefix are of another checkpoint", evidence, unitKeys];
  }
  if (isReserved) return;
  const expectedLock = holder && `${holder.number}.${pool.count}`;
  const expectations = [`pool/${match}`, ...arenaKeys].map((key) => [key, true]);
  for (const player of PLAYERS.filter((player) => records[`stake/${match}/${player}`])) {
    const hasLeft = `arena/${match}/tip/${player}` in records;
    expectations.push([`stake/${match}/${player}`, true]);
    if (holder && !outcome) expectations.push([`wallet/${player}`, !hasLeft]);
  }
  for (const [key, isMember] of expectations) {
    const { lock } = records[key];
    if (isMember && lock !== expectedLock) {
      yield [`expected the lock ${expectedLock} on ${key}`, evidence, lock];
    } else if (!isMember && parseInt(lock) === holder.number) {
      yield [`the released key ${key} is still locked`, evidence];
    }
  }
}

export function* checkChangingKeys(history) {
  const expectedItems = PLAYERS.map((player) => `item-${player}`).join();
  for (const listing of listMarkets(history)) {
    const { market, height, records, matches } = listing;
    const values = Object.values(records).map(({ value }) => String(value));
    const items = values.filter((value) => value.startsWith("item-")).sort();
    if (items.join() !== expectedItems)
      yield ["expected each item once", { market, height, items }];
    for (const match of matches) {
      yield* checkKeySet(listing, match);
      for (const join of listing.isFinal ? match.joins : []) {
        const isAdded = `stake/${match.match}/${join.player}` in records;
        const hasRun = ["ok", "join_refunded"].includes(join.code);
        if (join.code !== "outcome_unknown" && isAdded !== hasRun) {
          yield ["the result of an addition disagrees with the ledger", join];
        }
      }
    }
  }
}

export function* checkPrograms(history) {
  const callsByName = groupBy(history.getEvents("call"), ({ name }) => name);
  for (const { name, votes } of history.getEvents("votes")) {
    const committed = callsByName.get(name).filter(({ code }) => code === "committed");
    const sortVotes = (values) => values.toSorted((left, right) => left - right).join();
    if (sortVotes(votes) !== sortVotes(committed.map(({ vote }) => vote))) {
      yield ["expected each committed input once, and no other", name, votes, committed.length];
    }
    // Each writer counts upward, within its own hundred.
    for (const writerVotes of groupBy(votes, (vote) => Math.floor(vote / 100)).values()) {
      const isReordered = [...listPairs(writerVotes)].some(([earlier, later]) => earlier > later);
      if (isReordered) yield ["a writer's inputs were reordered", name, writerVotes];
    }
    for (const call of callsByName.get(name)) {
      const expectedReply = `1 of ${votes.indexOf(call.vote) + 1} votes`;
      if (call.code === "committed" && call.reply && call.reply !== expectedReply) {
        yield [`expected the reply "${expectedReply}"`, call];
      }
      const { state, recovered } = history.delegationsByNumber.get(call.delegation) ?? {};
      if (state && call.code !== "committed" && (state !== "reverted" || recovered)) {
        yield ["an applied input was lost without a revert", call];
      }
    }
  }
}

export function* checkTokenScopes(history) {
  for (const request of history.getEvents("forbidden_request")) {
    if (request.code === "applied") yield ["a request beyond a token's scope applied", request];
  }
  for (const { name, balances } of history.getEvents("votes")) {
    if (balances.join() !== "100,100")
      yield ["a refused request changed a balance", name, balances];
  }
}
