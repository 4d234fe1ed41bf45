/** Simple matches that write one record at a fixed rate, for the scripts that show one bug each. */
import { randomBytes } from "node:crypto";
import { Transaction, describeResult, getTime, settle, sleep, waitUntil } from "./case.mjs";
import { fetchJson } from "./http.mjs";

/** Resolves once every match is open, and has its standby if `options.standby` is set. */
export async function startMatches(
  client,
  { prefix = "match", count, valueBytes, intervalMs = 100, options = {} },
) {
  const matches = await Promise.all(
    Array.from({ length: count }, async (_, index) => {
      const key = `${prefix}/${index}`;
      const handle = await client.delegate(key, { keys: [key], ...options });
      const match = {
        key,
        handle,
        number: handle.number,
        ends: [],
        rolledBackCount: 0,
        committedCount: 0,
        maxWaitSeconds: 0,
      };
      handle.addListener(
        (event) =>
          event.type === "ended" &&
          match.ends.push({
            time: getTime(),
            executor: event.delegation.executor,
            ...event.delegation.end,
          }),
      );
      match.timer = setInterval(async () => {
        const sendTime = getTime();
        handle.acknowledgeRollback();
        const applied = await handle
          .apply(new Transaction().put(key, randomBytes(valueBytes)))
          .catch(() => undefined);
        match.maxWaitSeconds = Math.max(match.maxWaitSeconds, getTime() - sendTime);
        applied?.committed.then(
          () => match.committedCount++,
          (error) => (match.rolledBackCount += Number(error.code === "rolled_back")),
        );
      }, intervalMs);
      return match;
    }),
  );
  if (options.standby)
    await waitUntil("all standbys are attached", 40000, () =>
      matches.every((match) => match.handle.standby),
    );
  return matches;
}

export function summarizeMatches(matches) {
  const reverts = matches.flatMap((match) => match.ends.filter((end) => end.isReverted));
  const revertedCount = matches.filter((match) => match.ends.some((end) => end.isReverted)).length;
  const rolledBackCount = matches.reduce((sum, match) => sum + match.rolledBackCount, 0);
  const causes = [...new Set(reverts.map((end) => `${end.reason} on ${end.executor}`))].join(", ");
  const maxWaitSeconds = Math.max(...matches.map((match) => match.maxWaitSeconds));
  const text = `${revertedCount} of ${matches.length} matches reverted${causes && ` (${causes})`}, ${rolledBackCount} applied transactions rolled back, longest wait ${maxWaitSeconds.toFixed(1)} s`;
  return { reverts, revertedCount, rolledBackCount, maxWaitSeconds, text };
}

/** Stops the writes, and passes if a new transaction of each match commits and none was rolled back. */
export async function checkNoLoss(matches, timeoutMs) {
  for (const match of matches) clearInterval(match.timer);
  const commitMarker = async (match) => {
    try {
      return (await match.handle.apply(new Transaction().put(match.key, "end"))).committed;
    } catch (error) {
      // A handle refuses new transactions until it has sent its backlog.
      if (error.code !== "overloaded") throw error;
      await sleep(100);
      return commitMarker(match);
    }
  };
  const result = await settle(Promise.all(matches.map(commitMarker)), timeoutMs);
  const { reverts, rolledBackCount, text } = summarizeMatches(matches);
  const isRecovered = ({ continuation }) => continuation.type === "recovered";
  return {
    hasPassed: "value" in result && rolledBackCount === 0 && reverts.every(isRecovered),
    message: `${text}; ${reverts.filter(isRecovered).length} recoveries; the last commits: ${"value" in result ? "done" : describeResult(result)}`,
  };
}

/** Returns the ID of each executor's lease, by executor name. */
export async function getLeaseIds(client) {
  return Object.fromEntries((await client.listLeases()).map((lease) => [lease.executor, lease.id]));
}

export async function getLedgerHeight(cluster) {
  const statuses = await Promise.all(
    cluster.voters.map((node) => fetchJson(`${node.http}/v1/status`, 500)),
  );
  return Math.max(...statuses.map((status) => status?.height ?? 0));
}
