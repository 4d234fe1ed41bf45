/** Indexes over the events of one run. All times are milliseconds on the recorder's one clock. */

/** How long the ledger keeps the records of a reverted delegation locked in order to reassign it. */
export const RESERVATION_BLOCKS = 10;

export const isActiveAt = (d, height) =>
  d.startHeight <= height && height < (d.endedHeight ?? Infinity);

export const isExpired = ({ state, reason }) => state === "reverted" && reason === "lease_expired";

export function groupBy(values, getKey) {
  const groups = new Map();
  for (const value of values) {
    const key = getKey(value);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(value);
  }
  return { get: (key) => groups.get(key) ?? [], values: () => [...groups.values()] };
}

export function countBy(values, getKey) {
  const groups = groupBy(values, getKey).values();
  return Object.fromEntries(groups.map((group) => [getKey(group[0]), group.length]));
}

export function* listPairs(values) {
  for (let index = 1; index < values.length; index++) yield [values[index - 1], values[index]];
}

/** Returns the number of leading `values` that satisfy the monotonic `predicate`. */
function findPartitionPoint(values, predicate) {
  let [low, high] = [0, values.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (predicate(values[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** The greatest height that `events` had shown at each time. */
function createTimeline(events) {
  const steps = [{ at: -Infinity, height: 0 }];
  for (const event of events) if (event.height > steps.at(-1).height) steps.push(event);
  return {
    getHeight: (time) => steps[findPartitionPoint(steps, ({ at }) => at < time) - 1].height,
    getTime: (height) => steps[findPartitionPoint(steps, (s) => s.height < height)]?.at ?? Infinity,
  };
}

export class History {
  #getPrimarySamples;

  constructor(events) {
    this.getEvents = groupBy(events, (event) => event.type).get;
    this.timeline = createTimeline(events);
    this.answerTimeline = createTimeline(events.filter((e) => ["read", "result"].includes(e.type)));
    const getId = ({ table, index }) => `${table}/${index}`;
    const results = groupBy(this.getEvents("result"), getId);
    const acknowledgements = groupBy(this.getEvents("applied"), getId);
    this.transactions = this.getEvents("submit").map((submit) => ({
      ...submit,
      applied: acknowledgements.get(getId(submit))[0],
      result: results.get(getId(submit))[0],
    }));
    this.transactionsByTable = groupBy(this.transactions, (t) => t.table);
    this.readsByTable = groupBy(this.getEvents("read"), (read) => read.table);
    this.readsByTable.values().forEach((reads) => reads.sort((a, b) => a.height - b.height));
    this.delegations = this.getEvents("delegation").toSorted((a, b) => a.number - b.number);
    this.delegationsByNumber = new Map(this.delegations.map((d) => [d.number, d]));
    this.recordedDelegations = this.delegations.filter(({ name }) => name.startsWith("audit/"));
    this.allDelegationsByName = groupBy(this.delegations, (d) => d.name);
    this.delegationsByName = groupBy(this.recordedDelegations, (d) => d.name);
    this.delegationsByTable = groupBy(this.recordedDelegations, (d) => d.name.split("/")[1]);
    this.outcomesByName = groupBy(this.getEvents("outcome"), (outcome) => outcome.name);
    this.faultsByNode = groupBy(
      this.getEvents("fault").flatMap((fault) => fault.nodes.map((node) => ({ ...fault, node }))),
      (fault) => fault.node,
    );
    const primarySamples = this.getEvents("placement").flatMap(({ height, delegations }) =>
      Object.entries(delegations).map(([number, [primary]]) => ({ height, number, primary })),
    );
    this.#getPrimarySamples = groupBy(primarySamples, ({ number }) => Number(number)).get;
    this.outages = this.#findOutages();
  }

  /** How often `transaction` is in the table's last read. */
  getFinalCount({ table, index }) {
    return Number(this.readsByTable.get(table).at(-1)?.marks[index] ?? 0);
  }

  /** The successor that committed all that the reverted `delegation` had applied, if there is one. */
  findRecovery({ name, number, recovered }) {
    if (recovered) return this.allDelegationsByName.get(name).find((d) => d.number > number);
  }

  /** The highest sequence of `delegation` that the ledger has, after a recovery too. */
  getKeptSequence(delegation) {
    return (this.findRecovery(delegation) ?? delegation).sequence;
  }

  /** The last sample of the primaries and standbys before `time`. */
  getPlacement(time) {
    const placements = this.getEvents("placement");
    return placements[findPartitionPoint(placements, ({ at }) => at < time) - 1];
  }

  /** The last audited height that was sealed before `time`. The nodes share the recorder's wall clock. */
  getSealedHeight(time) {
    const unixMs = this.getEvents("run")[0]?.unixMs + time;
    return this.getEvents("block").findLast(({ sealedMs }) => sealedMs < unixMs)?.height ?? 0;
  }

  /** Each executor that served `delegation`. Its own `executor` is only the last. */
  listPrimaries({ number, executor }) {
    return [...new Set([...this.#getPrimarySamples(number).map((s) => s.primary), executor])];
  }

  getPrimary({ number, executor }, height) {
    const samples = this.#getPrimarySamples(number);
    return (samples.findLast((s) => s.height <= height) ?? samples[0])?.primary ?? executor;
  }

  /** The first sampled height after `height` at which `executor` was not the primary. */
  findFailoverHeight({ number }, executor, height) {
    const samples = this.#getPrimarySamples(number);
    return samples.find((s) => s.height > height && s.primary !== executor)?.height;
  }

  /** Whether the ledger may have kept the records of `delegation` locked for its reassignment. */
  isReservedAt(delegation, height) {
    const { name, number, reassign, reason, endedHeight } = delegation;
    if (!reassign || reason !== "lease_expired" || height < endedHeight) return false;
    const successor = this.allDelegationsByName.get(name).find((d) => d.number > number);
    return height < Math.min(endedHeight + RESERVATION_BLOCKS, successor?.startHeight ?? Infinity);
  }

  /**
   * Whether a recorded client's revoke can have reached `delegation` before the height `endHeight`.
   * A revoke names the delegation that had started before the call, or a later one that its handle saw.
   */
  wasRevokeRequested({ name, number, startHeight }, endHeight) {
    const getHeight = this.timeline.getHeight;
    const isCall = (event) =>
      event.name === name && startHeight <= getHeight(event.at) && getHeight(event.at) < endHeight;
    const isResult = (event) =>
      event.name === name && number <= event.delegation && getHeight(event.start) < endHeight;
    return this.getEvents("revoke").some(isCall) || this.getEvents("revoke_result").some(isResult);
  }

  /** Whether `delegation` ended by a recorded client's explicit revoke. */
  isRevokedExplicitly(delegation) {
    const { reason, endedHeight } = delegation;
    return reason === "revoked" && this.wasRevokeRequested(delegation, endedHeight);
  }

  /** Whether `name` ended with `key`, which shows that its join was taken, or null if that is unknown. */
  hasFinalKey(name, key) {
    const { keys = [] } = this.getEvents("final_keys").find((event) => event.name === name) ?? {};
    return keys && keys.some((finalKey) => finalKey.endsWith(`/${key}`));
  }

  /** Whether `delegation` is at least the third consecutive successor whose lease expired. */
  hasUsedRetries(delegation) {
    const delegations = this.allDelegationsByName.get(delegation.name);
    const index = delegations.indexOf(delegation);
    return index >= 3 && delegations.slice(index - 2, index + 1).every(isExpired);
  }

  /** The intervals without three voters that have no fault and have recovered from their last. */
  #findOutages() {
    const changes = [];
    const voterStatuses = this.getEvents("status").filter(({ node }) => node.startsWith("ledger"));
    for (const statuses of groupBy(voterStatuses, (status) => status.node).values()) {
      for (const { action, start, at } of this.faultsByNode.get(statuses[0].node)) {
        const recovery = statuses.find((status) => status.at > at && status.role !== "recovering");
        const end = ["kill", "drain"].includes(action) ? (recovery?.at ?? Infinity) : at;
        changes.push([start, 1], [end, -1]);
      }
    }
    let faultyCount = 0;
    const intervals = listPairs(changes.sort(([left], [right]) => left - right));
    return [...intervals].flatMap(([[start, change], [end]]) =>
      (faultyCount += change) > 2 ? [{ start, end }] : [],
    );
  }

  /** The time from `start` to `end`, without the outages. */
  getQuorumTime(start, end) {
    const getOverlap = (o) => Math.max(0, Math.min(end, o.end) - Math.max(start, o.start));
    return this.outages.reduce((time, outage) => time - getOverlap(outage), end - start);
  }
}
