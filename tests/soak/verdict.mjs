/**
 * Compares the medians of the last two thirds of the samples. In the first, the caches fill and the retentions elapse.
 *
 * From then on only the charged state may grow, because names and outcomes are retained for a day. The archives'
 * own sizes explain nothing: a retention that does not work would raise them too.
 */
const MEBIBYTE = 1 << 20;

const findMedian = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

/**
 * `stateFactor` is the growth for each byte of charged state, as the sizing guide gives it. The tolerance is the greater
 * of `minTolerance` and `toleranceFraction` of the size. It covers the phases of compactions and of faults.
 */
const RESOURCES = {
  memoryBytes: { stateFactor: 2, toleranceFraction: 0.05, minTolerance: 8 * MEBIBYTE },
  // Of a node that keeps its freed memory, as by default. Any new greatest burst raises it.
  retainedMemoryBytes: { stateFactor: 2, toleranceFraction: 0.15, minTolerance: 32 * MEBIBYTE },
  diskBytes: { stateFactor: 3, toleranceFraction: 0.1, minTolerance: 16 * MEBIBYTE },
  fileCount: { stateFactor: 0, toleranceFraction: 0.1, minTolerance: 20 },
  threadCount: { stateFactor: 0, toleranceFraction: 0.1, minTolerance: 4 },
};

/** Returns undefined for a node without a state, or without metrics in this sample. */
function sumStateBytes(node) {
  const entries = Object.entries(node?.metrics ?? {});
  const sizes = entries.filter(([name]) => name.startsWith("ledger_state_bytes{"));
  return sizes.length > 0 ? sizes.reduce((sum, [, size]) => sum + size, 0) : undefined;
}

/** Returns a row for each resource of each node, and a message for each failure. */
export function judgeGrowth(samples) {
  const thirdS = samples.at(-1).timeS / 3;
  const windows = [1, 2].map((index) =>
    samples.filter(({ timeS }) => timeS > index * thirdS && timeS <= (index + 1) * thirdS),
  );
  const [table, failures] = [[], []];
  for (const name of Object.keys(samples[0].nodes)) {
    const listValues = (getValue) =>
      windows.map((window) =>
        window.map(({ nodes }) => getValue(nodes[name])).filter((value) => value !== undefined),
      );
    const [earlierState, laterState] = listValues(sumStateBytes).map(findMedian);
    const stateGrowth = Math.max(0, laterState - earlierState || 0);
    for (const [resource, rule] of Object.entries(RESOURCES)) {
      if (!(resource in samples[0].nodes[name])) continue;
      const [earlier, later] = listValues((node) => node?.[resource]).map(findMedian);
      const explained = rule.stateFactor * stateGrowth;
      const tolerance = Math.max(rule.minTolerance, rule.toleranceFraction * earlier);
      const unit = resource.endsWith("Bytes") ? MEBIBYTE : 1;
      const row = { node: name, resource: resource.replace("Bytes", "MiB") };
      for (const [column, value] of Object.entries({ earlier, later, explained, tolerance }))
        row[column] = Math.round(value / unit);
      table.push(row);
      if (!Number.isFinite(later - earlier) || later - earlier > explained + tolerance)
        failures.push(`${row.resource} of ${name} went from ${row.earlier} to ${row.later}`);
    }
  }
  // A feature that has stopped working cannot show its leak.
  for (const activity of Object.keys(samples[0].counts))
    if (windows.some((window) => window.at(-1).counts[activity] === window[0].counts[activity]))
      failures.push(`a third of the run had no ${activity}`);
  return { table, failures };
}
