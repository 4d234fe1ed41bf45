// The soak's verdict must accept a sawtooth and the growth of the charged state, and refuse each leak.
import { judgeGrowth } from "../../soak/verdict.mjs";
import { createVerdict, runCase } from "../support/case.mjs";

const MEBIBYTE = 1 << 20;

/** Returns 45 minutes of one node, whose state grows by 2 MiB a minute. `edit` gets each sample and its minute. */
function createSamples(edit) {
  return Array.from({ length: 541 }, (_, index) => {
    const minute = index / 12;
    const node = {
      memoryBytes: (800 + 2 * minute) * MEBIBYTE,
      retainedMemoryBytes: (900 + 2 * minute) * MEBIBYTE,
      diskBytes: (200 + 6 * minute + 16 * (minute % 4)) * MEBIBYTE,
      fileCount: 130 + (index % 50 === 0 ? minute * 10 : 0),
      threadCount: 90,
      metrics: { 'ledger_state_bytes{kind="names"}': 2 * minute * MEBIBYTE },
    };
    const sample = { timeS: minute * 60, nodes: { archive: node }, counts: { finishes: index } };
    edit({ sample, node, minute });
    return sample;
  });
}

const DEFECTS = {
  "memoryMiB of archive": ({ node, minute }) => (node.memoryBytes += 6 * minute * MEBIBYTE),
  "retainedMemoryMiB of archive": ({ node, minute }) =>
    (node.retainedMemoryBytes += 15 * minute * MEBIBYTE),
  "diskMiB of archive": ({ node, minute }) => {
    node.metrics.archive_history_bytes = 4 * minute * MEBIBYTE;
    node.diskBytes += node.metrics.archive_history_bytes;
  },
  "fileCount of archive": ({ node, minute }) => (node.fileCount += 2 * minute),
  "threadCount of archive": ({ node, minute }) => (node.threadCount += minute),
  "to NaN": ({ sample, minute }) => minute > 29 && delete sample.nodes.archive,
  "no finishes": ({ sample }) => (sample.counts.finishes = Math.min(sample.counts.finishes, 300)),
};

await runCase(async () => {
  const violations = judgeGrowth(createSamples(() => {})).failures;
  for (const [expected, edit] of Object.entries(DEFECTS)) {
    const { failures } = judgeGrowth(createSamples(edit));
    if (!failures.some((failure) => failure.includes(expected)))
      violations.push(`expected "${expected}" among [${failures}]`);
  }
  return createVerdict(violations, "each leak fails the verdict");
});
