// P5: the ledger link of each executor slows to `--kbit` (80), and the executor then pauses for 2.8 s.
// Each executor is a trial with another delay before the pause. --control leaves out the pause, --fast-link the rate limit.
import { getOption, hasFlag, isControl, runCase, runShell, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

const DELAYS_MS = [800, 1600, 2400, 3200, 4000, 5000, 9000, 14000];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: DELAYS_MS.length, bridge: true });
  const client = cluster.bridge.createClient();
  const results = await Promise.all(
    cluster.executors.map(async (executor, index) => {
      const options = { executor: executor.name, autoRevoke: false };
      const matches = await startMatches(client, {
        prefix: executor.name,
        count: 8,
        valueBytes: getOption("bytes", 4000),
        intervalMs: 400,
        options,
      });
      await sleep(6000);
      const device = `dev out${executor.index}`;
      if (!hasFlag("fast-link")) {
        runShell(`tc qdisc add ${device} root handle 1: htb; tc class add ${device} parent 1: classid 1:1 htb rate 1gbit quantum 1500
      tc qdisc add ${device} parent 1:1 tbf rate ${getOption("kbit", 80)}kbit burst 3200 limit 200000
      ${cluster.voters.map(({ ip }) => `tc filter add ${device} parent 1: protocol ip u32 match ip dst ${ip} flowid 1:1`).join("\n")}`);
      }
      await sleep(DELAYS_MS[index]);
      const startTime = performance.now();
      if (!isControl) {
        executor.child.kill("SIGSTOP");
        await sleep(2800);
        executor.child.kill("SIGCONT");
      }
      const pauseMs = Math.round(performance.now() - startTime);
      await sleep(15000);
      const { revertedCount, text } = summarizeMatches(matches);
      console.log(`pause of ${pauseMs} ms after ${DELAYS_MS[index]} ms: ${text}`);
      return revertedCount > 0 && pauseMs < 3000;
    }),
  );
  const lostCount = results.filter(Boolean).length;
  return {
    hasPassed: lostCount === 0,
    message: `${lostCount} of ${results.length} executors lost their leases`,
  };
});
