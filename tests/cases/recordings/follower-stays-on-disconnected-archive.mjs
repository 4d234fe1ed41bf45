// Eight readers follow a live match on two archives. Each archive in turn loses its links to the voters for 20 s, and
// still answers clients. The other archive has every transaction, so each reader must continue there.
// With --control the archive is paused instead.
import { createVerdict, getTime, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { setRules } from "../support/firewall.mjs";
import { listCutRules, startArchiveCluster } from "../support/recordings.mjs";
import { startTicks } from "../support/relays.mjs";

const [READER_COUNT, FAULT_MS, MAX_PAUSE_S] = [8, 20_000, 10];

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startArchiveCluster({ archiveCount: 2 });
  const game = await client.delegate("match", { keys: ["score"], record: true });
  startTicks(game, "score");
  const readers = Array.from({ length: READER_COUNT }, () => ({}));
  readers.forEach(async (reader) => {
    try {
      const frames = cluster.createClient().readRecording("match", { follow: true });
      while (!(await frames.next()).done) reader.frameTime = getTime();
    } catch (error) {
      reader.error = error;
    }
  });
  const violations = [];
  for (const archive of cluster.archives) {
    await waitUntil("every reader is current", 40_000, () =>
      readers.every(({ frameTime }) => getTime() - frameTime < 1),
    );
    if (isControl) cluster.signalNode(archive, "SIGSTOP");
    else setRules(listCutRules(cluster, archive));
    await sleep(FAULT_MS);
    const stalled = readers.filter(({ frameTime }) => getTime() - frameTime > MAX_PAUSE_S);
    if (stalled.length > 0)
      violations.push(
        `${stalled.length} of ${READER_COUNT} readers got no frame for ${(getTime() - stalled[0].frameTime).toFixed(1)} s, and ${stalled.filter(({ error }) => error).length} an error, while only ${archive.name} was cut off`,
      );
    if (violations.length > 0) break;
    if (isControl) cluster.signalNode(archive, "SIGCONT");
    else setRules([]);
    await cluster.waitUntilReady([archive]);
  }
  return createVerdict(violations, "every reader continued on the other archive");
});
