/**
 * Runs the workload under random faults, and checks the history.
 * Options: --seconds N, --matches N, --executors N, --faults REGEX, --concurrency N, --gap SECONDS,
 * --budget WRITES_PER_S, --churn SHARE, --padding BYTES,..., --standby (only such matches).
 * LOG_DIRECTORY also gets the history.
 */
import { writeFileSync } from "node:fs";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { getOption, getTime, hasFlag, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { fetchJson } from "../support/http.mjs";
import { checkBlocks, checkHistory } from "../support/history-checker.mjs";
import { createFaults } from "../support/history-faults.mjs";
import { drawInteger, Workload } from "../support/history-workload.mjs";

const formatJson = (value) =>
  JSON.stringify(value, (key, item) => {
    if (["marks", "protectedNumbers", "paddingHash"].includes(key)) return undefined;
    return typeof item === "bigint"
      ? Number(item)
      : typeof item === "number"
        ? Number(item.toFixed(3))
        : item;
  });

await runCase(async () => {
  const cluster = await Cluster.start({
    executorCount: getOption("executors", 3),
    replicaCount: 1,
    snapshotIntervalBytes: 4 << 20,
    genesis: hasFlag("budget") && {
      writes_per_s: getOption("budget", 0),
      max_delegations_per_write: 64,
    },
    bridge: true,
  });
  log("time 0 is", new Date(performance.timeOrigin).toISOString());
  const workload = new Workload(cluster, {
    matchCount: getOption("matches", 30),
    churnShare: getOption("churn", 0.5),
    paddingSizes: getOption("padding", "20,20,200,1000").split(",").map(Number),
    acceptsOptions: (options) => options.standby || !hasFlag("standby"),
  });
  const loopDelay = monitorEventLoopDelay();
  loopDelay.enable();
  const blockTimes = [];
  cluster.voters.forEach(async (node) => {
    for (; !workload.isFinished; await sleep(200)) {
      const status = await fetchJson(`${node.http}/v1/status`);
      if (status?.height > (blockTimes.at(-1)?.height ?? 0))
        blockTimes.push({ height: status.height, time: getTime() });
    }
  });
  const blockByHeight = new Map();
  cluster.voters.forEach(async (node) => {
    for (; !workload.isFinished; await sleep(8000))
      (await fetchJson(`${node.http}/v1/blocks`))?.blocks.forEach((block) =>
        blockByHeight.set(block.height, block),
      );
  });
  const workloadDone = workload.run();
  await sleep(7000);
  const actions = Object.entries(createFaults(cluster)).filter(([kind]) =>
    new RegExp(getOption("faults", ".")).test(kind),
  );
  const [faults, unusedActions, runningKinds] = [[], [], new Set()];
  const deadline = getTime() + getOption("seconds", 120);
  await Promise.all(
    Array.from({ length: getOption("concurrency", 1) }, async () => {
      while (getTime() < deadline) {
        if (!unusedActions.length) unusedActions.push(...actions);
        const [kind, action] = unusedActions.splice(drawInteger(unusedActions.length), 1)[0] ?? [
          "none",
          () => {},
        ];
        if (kind === "ledger_wipe" && runningKinds.has(kind)) continue;
        const liveMatches = workload.matches.filter((match) => !match.endTime);
        for (const match of liveMatches)
          Object.assign(match, {
            mustJoin: Math.random() < 0.3,
            mustFinish: match.mustFinish || Math.random() < 0.1,
          });
        runningKinds.add(kind);
        await sleep(drawInteger(500));
        const protectedNumbers = new Set(
          liveMatches.flatMap((match) =>
            match.writers
              .filter((writer) => !writer.closeTime && writer.standby)
              .map((writer) => writer.handle.number),
          ),
        );
        const fault = { kind, startTime: getTime(), nodes: [], protectedNumbers };
        faults.push(fault);
        try {
          await action(fault);
        } catch (error) {
          if (error instanceof RangeError) fault.isSkipped = true;
          else workload.addViolation("fault did not heal", undefined, `${kind}: ${error.message}`);
        }
        fault.endTime = getTime();
        runningKinds.delete(kind);
        for (const node of [...cluster.nodes, ...cluster.bridge.clientHosts])
          if (fault.nodes.includes(node.name)) node.isFaulty = false;
        await sleep(getOption("gap", 7) * 1000);
      }
    }),
  );
  await sleep(3000);
  workload.isStopping = true;
  await Promise.race([workloadDone, sleep(40000)]);
  const hasOpenHandle = () =>
    workload.matches.some(
      (match) =>
        match.writers.some((writer) => !writer.closeTime) ||
        match.events.some((event) => event.isCall && !event.code),
    );
  for (let second = 0; second < 35 && (second < 2 || hasOpenHandle()); second++) await sleep(1000);
  workload.isFinished = true;
  loopDelay.disable();
  const counts = await checkHistory(workload, faults, blockTimes);
  checkBlocks(workload, blockByHeight, getOption("budget", 2000));
  counts.blocks = blockByHeight.size;
  for (const { reverts = {}, ...fault } of faults) {
    console.log(formatJson(fault).replaceAll('"', ""));
    for (const [label, names] of Object.entries(reverts))
      console.log(`    REVERTS ${label}: ${names.length} (${names.slice(0, 3)})`);
  }
  console.log("COUNTS", formatJson(Object.fromEntries(Object.entries(counts).sort())));
  console.log(`longest event loop delay: ${Math.round(loopDelay.max / 1e6)} ms`);
  const violationsByPromise = {};
  for (const violation of workload.violations)
    (violationsByPromise[violation.promise] ??= []).push(violation);
  for (const [promise, violations] of Object.entries(violationsByPromise)) {
    const byMatch = new Map(
      violations.toReversed().map((violation) => [violation.match, violation]),
    );
    console.log(`VIOLATION ${promise}: ${violations.length} in ${byMatch.size} matches`);
    for (const { match, detail } of [...byMatch.values()].slice(0, 4))
      console.log(`    ${match}: ${detail}`);
  }
  if (process.env.LOG_DIRECTORY)
    writeFileSync(
      `${cluster.directory}/logs/history.jsonl`,
      [...workload.matches, { blockTimes }].map(formatJson).join("\n"),
    );
  return {
    hasPassed: workload.violations.length === 0,
    message: `${workload.violations.length} violations under ${faults.length} faults; reverts are listed above`,
  };
});
