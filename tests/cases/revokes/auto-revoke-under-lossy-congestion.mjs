/**
 * P5, P6: congestion with a short queue on one executor's link must not revert its matches
 * while it keeps its lease. Options: --control (no congestion), --standby (and congests every executor),
 * --no-auto-revoke, --kbit N, --queue-ms N, --matches N, --bytes N, --seconds N.
 */
import { getOption, hasFlag, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLeaseIds, startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, bridge: true });
  const [executor] = cluster.executors;
  const observer = cluster.bridge.createClient(7);
  const options = {
    executor: executor.name,
    standby: hasFlag("standby"),
    autoResume: true,
    autoRevoke: !hasFlag("no-auto-revoke"),
    subscribe: true,
  };
  const startOwner = (_, index) =>
    startMatches(cluster.bridge.createClient(index % 5), {
      prefix: `match/${index}`,
      count: 1,
      valueBytes: getOption("bytes", 8000),
      intervalMs: 200,
      options,
    });
  const matches = (
    await Promise.all(Array.from({ length: getOption("matches", 40) }, startOwner))
  ).flat();
  const leaseId = (await getLeaseIds(observer))[executor.name];
  await sleep(3000);
  const congested = isControl ? [] : hasFlag("standby") ? cluster.executors : [executor];
  const healers = congested.map((node) =>
    cluster.bridge.limitRate(
      node,
      "out",
      getOption("kbit", hasFlag("standby") ? 1000 : 2000),
      getOption("queue-ms", 50),
    ),
  );
  await sleep(getOption("seconds", 40) * 1000);
  healers.forEach((heal) => heal());
  await sleep(8000);
  const { reverts, text } = summarizeMatches(matches);
  const revokedCount = reverts.filter((end) => end.reason === "revoked").length;
  const hasKeptLease = (await getLeaseIds(observer))[executor.name] === leaseId;
  return {
    hasPassed: reverts.length === 0,
    message: `${text}; ${revokedCount} reverts by automatic revokes; ${executor.name} ${hasKeptLease ? "kept" : "lost"} its lease`,
  };
});
