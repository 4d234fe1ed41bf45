/**
 * P5: the path from each executor to the leader drops full-size packets. Its paths to the four
 * followers work, so the executor is healthy, and no match may be reverted.
 * Each executor is an independent trial with another value size.
 * Options: --control (the path drops every packet), --standby, --seconds N, --inbound, --loss PERCENT.
 */
import { getOption, getTime, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

const VALUE_SIZES = [200, 2000, 6000, 30000];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: VALUE_SIZES.length, bridge: true });
  const client = cluster.bridge.createClient();
  const startOn = ({ name }, index) =>
    startMatches(client, {
      prefix: name,
      count: VALUE_SIZES[index] < 1000 ? 20 : 1,
      valueBytes: VALUE_SIZES[index],
      intervalMs: 400,
      options: { executor: name, standby: hasFlag("standby"), bufferBytes: Infinity },
    });
  const trials = await Promise.all(cluster.executors.map(startOn));
  await sleep(3000);
  const ends = [cluster.executors, [await cluster.findLeader()]];
  const loss = hasFlag("loss")
    ? `numgen random mod 100 < ${getOption("loss", 0)}`
    : "ip length > 1400";
  cluster.bridge.dropPackets(
    ...(hasFlag("inbound") ? ends.reverse() : ends),
    isControl ? "" : loss,
  );
  const startTime = getTime();
  await sleep(2000);
  const committedCounts = trials.map(([match]) => match.committedCount);
  await sleep(getOption("seconds", 30) * 1000);
  for (const [index, matches] of trials.entries()) {
    const endTexts = matches
      .flatMap((match) => match.ends)
      .map((end) => `${end.reason} after ${(end.time - startTime).toFixed(0)} s`);
    console.log(
      `${VALUE_SIZES[index]} B: ${matches[0].committedCount - committedCounts[index]} transactions of the first match committed, ${summarizeMatches(matches).text};`,
      ...new Set(endTexts),
    );
  }
  const { text } = summarizeMatches(trials.flat());
  const endedCount = trials.flat().filter((match) => match.ends.length).length;
  return { hasPassed: endedCount === 0, message: `${endedCount} matches ended; ${text}` };
});
