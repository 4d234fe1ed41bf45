// Runs one cluster with all features under load and faults, and fails on a growth that retention does not explain.
// Usage: node tests/soak/main.mjs [--minutes 45] [--output target/soak]
// It needs what a case needs. The output directory gets the samples, the logs and the report of `bench`.
import fs from "node:fs";
import { loadavg } from "node:os";
import { join } from "node:path";
import * as toml from "smol-toml";
import {
  BINARY,
  createVerdict,
  formatJson,
  getOption,
  getTime,
  loadProfile,
  log,
  runCase,
  sleep,
  waitUntil,
} from "../cases/support/case.mjs";
import { Cluster, editToml } from "../cases/support/cluster.mjs";
import { injectFaults } from "./faults.mjs";
import { MatchLoad } from "./matches.mjs";
import { sampleNode, sampleProcess } from "./sampler.mjs";
import { judgeGrowth } from "./verdict.mjs";

const DURATION_S = getOption("minutes", 45) * 60;
const OUTPUT_DIRECTORY = getOption("output", "target/soak");
const SAMPLE_INTERVAL_MS = 5000;
const RETENTION = "3m";
const SNAPSHOT_INTERVAL_BYTES = 32 << 20;

const getOutputPath = (name) => join(OUTPUT_DIRECTORY, name);

async function startCluster(settings) {
  const cluster = await Cluster.create({
    executorCount: settings.executor_count,
    replicaCount: settings.replica_count,
    archiveCount: settings.archive_count,
    relayCount: settings.relay_count,
    snapshotIntervalBytes: SNAPSHOT_INTERVAL_BYTES,
    genesis: {},
  });
  for (const node of cluster.ledgerNodes)
    editToml(node.config, (config) => {
      config.core_count = 4;
      for (const kind of ["history", "block", "recording"]) config[`${kind}_retention`] = RETENTION;
    });
  for (const node of cluster.nodes) {
    node.log = getOutputPath(`${node.name}.log`);
    // A leak could hide in the freed memory that a node keeps, so those with odd numbers return it.
    if (/[135]$/.test(node.name))
      node.environment = { MIMALLOC_PURGE_DELAY: "1000", MIMALLOC_ALLOW_THP: "0" };
  }
  await cluster.startNodes();
  // The audit of the blocks must decode the private transactions.
  await cluster.runCommand("admin", "principal", "grant", "client", "administer");
  cluster.profile = await loadProfile(cluster.profilePath);
  return cluster;
}

/** Returns the process once its warm-up has ended. */
async function startBench(cluster, scenario) {
  const [scenarioPath, logPath] = ["scenario.toml", "bench.log"].map(getOutputPath);
  fs.writeFileSync(scenarioPath, toml.stringify({ ...scenario, duration_s: DURATION_S }));
  fs.writeFileSync(getOutputPath("faults.toml"), "");
  const command = [BINARY, "bench", scenarioPath, "--profile", cluster.profilePath];
  command.push("--report", getOutputPath("report.json"), "--faults", getOutputPath("faults.toml"));
  const bench = cluster.spawnProcess(command, logPath);
  await waitUntil("the end of the warm-up", 300_000, () => {
    const output = fs.readFileSync(logPath, "utf8");
    if (bench.exitCode !== null) throw new Error(`bench exited: ${output}`);
    return output.includes("the warm-up has ended");
  });
  return bench;
}

async function collectSamples(cluster, bench, load) {
  const [samples, startS] = [[], getTime()];
  while (getTime() - startS < DURATION_S) {
    const entries = cluster.nodes.map(async (node) => [node.name, await sampleNode(node)]);
    samples.push({
      timeS: getTime() - startS,
      nodes: Object.fromEntries(await Promise.all(entries)),
      clients: { bench: sampleProcess(bench.pid), typescript: sampleProcess(process.pid) },
      counts: { ...load.counts },
      errorCounts: load.errorCounts,
      loadAverage: loadavg()[0],
    });
    fs.appendFileSync(getOutputPath("samples.jsonl"), `${formatJson(samples.at(-1))}\n`);
    await sleep(SAMPLE_INTERVAL_MS);
  }
  return samples;
}

await runCase({ timeoutMs: (DURATION_S + 900) * 1000 }, async () => {
  fs.mkdirSync(OUTPUT_DIRECTORY, { recursive: true });
  if (fs.readdirSync(OUTPUT_DIRECTORY).length > 0)
    throw new Error(`the output directory ${OUTPUT_DIRECTORY} is not empty`);
  const scenario = toml.parse(fs.readFileSync("tests/soak/scenario.toml", "utf8"));
  const cluster = await startCluster(scenario.cluster);
  const load = await MatchLoad.start(cluster);
  const bench = await startBench(cluster, scenario);
  const saveFaults = (fault) =>
    fs.writeFileSync(getOutputPath("faults.toml"), toml.stringify({ fault }));
  const [samples] = await Promise.all([
    collectSamples(cluster, bench, load),
    injectFaults(cluster, DURATION_S).then(saveFaults),
  ]);

  const { table, failures } = judgeGrowth(samples);
  console.table(table);
  const [violations, [exitCode]] = await Promise.all([load.stop(), bench.exited]);
  log("successes", formatJson(load.counts), "errors", formatJson(load.errorCounts));
  failures.push(...violations);
  if (exitCode !== 0) failures.push(`bench exited with ${exitCode}: see bench.log`);
  failures.push(...cluster.unexpectedExits.map((exit) => `a node exited: ${formatJson(exit)}`));
  return createVerdict(failures, `no unexplained growth in ${DURATION_S / 60} minutes`);
});
