// Runs a scenario, and prints where the time of a block goes.
// Usage: node tests/profile/main.mjs BINARY SCENARIO [BENCH_OPTION]...

import { spawn } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { ThreadSampler } from "./threads.mjs";
import { computeQuantile, listBlocks, PHASES, readEvents } from "./timeline.mjs";

const SAMPLE_INTERVAL_MS = 250;
/** Threads that use less of a core in total are not printed. */
const MIN_CORES = 0.25;
/** About 5 s. */
const SERIES_BLOCKS = 12;
const PRINTED_METRICS = ["direct_write_p99_s", "join_p99_s", "leave_p99_s", "applied_p99_ms"];

const [binary, scenario, ...benchOptions] = process.argv.slice(2);
const directory = mkdtempSync(join(tmpdir(), "leasehold-profile-"));
process.on("exit", () => rmSync(directory, { recursive: true }));
const [chain, reportPath] = ["chain", "report.json"].map((name) => join(directory, name));
const readJson = (path) => JSON.parse(readFileSync(path, "utf8"));
const readDurationMs = (key) =>
  1000 * RegExp(`^${key} *= *([\\d.]+)`, "m").exec(readFileSync(scenario, "utf8"))[1];

const bench = spawn(
  binary,
  ["bench", scenario, "--dir", chain, "--report", reportPath, "--quiet", ...benchOptions],
  {
    env: { ...process.env, LEASEHOLD_LOG: "warn,timeline=debug", LEASEHOLD_LOG_FORMAT: "json" },
    stdio: ["ignore", "ignore", "inherit"],
  },
);
const isRunning = () => bench.exitCode === null && bench.signalCode === null;
while (isRunning() && !existsSync(join(chain, "nodes.json"))) await sleep(SAMPLE_INTERVAL_MS);
const listNodes = () => readJson(join(chain, "nodes.json"));
// The warm-up begins within a few seconds of this file.
const startMs = Date.now() + readDurationMs("warmup_s");
const endMs = startMs + readDurationMs("duration_s");
const sampler = new ThreadSampler();
for (; isRunning(); await sleep(SAMPLE_INTERVAL_MS)) {
  if (Date.now() >= startMs && Date.now() < endMs)
    sampler.sampleProcesses([...listNodes(), { role: "bench", pid: bench.pid }]);
}

const report = readJson(reportPath);
const blocks = listBlocks(readEvents(listNodes()), startMs, endMs);
if (blocks.length === 0) throw new Error("the nodes logged no timeline");
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const formatQuantiles = (values) => [0.5, 0.99].map((q) => computeQuantile(values, q)).join("/");

console.log("phase: half, 90%, last (ms since the previous seal, p50/p99 of blocks); mostly last");
for (const phase of PHASES) {
  const ends = blocks.map((block) => block.phases[phase]).filter((events) => events.length > 0);
  const listOffsets = (events) => events.map(({ offsetMs }) => offsetMs);
  const columns = [0.5, 0.9, 1].map((fraction) =>
    formatQuantiles(ends.map((events) => computeQuantile(listOffsets(events), fraction))),
  );
  const lastNodes = ends.map((events) => events.at(-1).node);
  const countLast = (node) => lastNodes.filter((other) => other === node).length;
  const [node] = [...new Set(lastNodes)].sort((a, b) => countLast(b) - countLast(a));
  const percent = Math.round((100 * countLast(node)) / ends.length);
  console.log(`${phase}: ${columns.join(" ")}; ${node} ${percent}%`);
}
const checkpointCount = sumValues(blocks.map((block) => block.checkpointCount));
const latePercent = (100 * sumValues(blocks.map((block) => block.lateCount))) / checkpointCount;
console.log(
  `checkpoints/block ${Math.round(checkpointCount / blocks.length)}, late ${latePercent.toFixed(1)}%`,
);

console.log(
  `means of ${SERIES_BLOCKS} blocks: 1,000 checkpoints, % late, seal ms, commit ms after it`,
);
const getEndMs = (block, phase) => block.phases[phase].at(-1)?.offsetMs ?? 0;
const series = Array.from({ length: blocks.length / SERIES_BLOCKS }, (_, index) => {
  const group = blocks.slice(index * SERIES_BLOCKS, (index + 1) * SERIES_BLOCKS);
  const computeMean = (getValue) => sumValues(group.map(getValue)) / group.length;
  const count = computeMean((block) => block.checkpointCount);
  const lateShare = computeMean((block) => block.lateCount) / count;
  const sealMs = computeMean((block) => getEndMs(block, "seal"));
  const commitMs = computeMean((block) => getEndMs(block, "commit")) - sealMs;
  return [count / 1000, 100 * lateShare, sealMs, commitMs].map(Math.round).join("/");
});
console.log(series.join(" "));

console.log("threads: count; % user, kernel, disk, queued for a core");
const windowS = (endMs - startMs) / 1000;
for (const [name, total] of sampler.totals) {
  const times = [total.user, total.kernel, total.disk, total.queued];
  const percents = times.map((time) => Math.round((100 * time) / total.observed));
  if (sumValues(times) >= MIN_CORES * windowS)
    console.log(`${name}: ${Math.round(total.observed / windowS)}; ${percents.join(" ")}`);
}

const { commit_lag: lag } = report.details.percentiles;
console.log(`lag p50/p90/p99 ${[lag.p50_s, lag.p90_s, lag.p99_s].map((s) => s.toFixed(2))}`);
const seriesLags = report.details.time_series.map((bucket) => bucket.commit_lag_p99_s);
const listWorstLag = (index) => Math.max(...seriesLags.slice(5 * index, 5 * index + 5)).toFixed(1);
const worstLags = Array.from({ length: seriesLags.length / 5 }, (_, index) => listWorstLag(index));
console.log(`worst p99 lag of each 5 steps: ${worstLags.join(" ")}`);
const { blocks: blockCount, writes_by_class: writes } = report.details.ledger;
const classes = Object.entries(writes).map(([name, count]) => [name, count / blockCount]);
console.log(`writes/block ${classes.map(([name, count]) => `${name} ${count.toFixed(0)}`)}`);
const { bytes_per_s: bytesPerS, checkpoints_per_s: checkpointsPerS } = report.details.ledger;
console.log(`block bytes/checkpoint ${(bytesPerS / checkpointsPerS).toFixed(0)}`);
const formatMetric = (name) => `${name} ${report.measured[name]?.toFixed(2)}`;
console.log(PRINTED_METRICS.map(formatMetric).join(", "));
console.log([...report.invalid_reasons, ...report.failures].join("; "));
process.exitCode = bench.exitCode;
