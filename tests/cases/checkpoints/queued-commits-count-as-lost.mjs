/**
 * P5: the ledger is overloaded with explicit checkpoints. The executors' links are slow for `--seconds` (8),
 * so their commits then arrive together, and wait in the leader's queue. `autoRevoke` is off, and no match may end.
 * Options: --control (the default budget, so the queue empties at once), --executors N, --matches N,
 * --bytes N, --budget WRITES_PER_S, --kbit N.
 */
import { getOption, getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({
    executorCount: getOption("executors", 14),
    genesis: {
      writes_per_s: getOption("budget", isControl ? 2000 : 100),
      max_delegations_per_write: 64,
    },
    bridge: true,
  });
  const client = cluster.bridge.createClient();
  const startOn = ({ name }) =>
    startMatches(client, {
      prefix: name,
      count: getOption("matches", 5),
      valueBytes: getOption("bytes", 60000),
      intervalMs: 1000,
      options: { executor: name, autoRevoke: false, bufferBytes: Infinity },
    });
  const matches = (await Promise.all(cluster.executors.map(startOn))).flat();
  const requestCheckpoint = async ({ handle }) => handle.requestCheckpoint();

  setInterval(() => Promise.allSettled(matches.map(requestCheckpoint)), 1000);
  await sleep(5000);
  const healers = cluster.executors.map((node) =>
    cluster.bridge.limitRate(node, "out", getOption("kbit", 220), 400),
  );
  await sleep(getOption("seconds", 8) * 1000);
  healers.forEach((heal) => heal());
  const healTime = getTime();
  await sleep(25000);
  const ends = matches.flatMap((match) => match.ends);
  for (const { executor, reason, time } of ends)
    console.log(
      `${executor}: ${reason} ${(time - healTime).toFixed(1)} s after the links recovered`,
    );
  return {
    hasPassed: ends.length === 0,
    message: `${ends.length} matches ended; ${summarizeMatches(matches).text}`,
  };
});
