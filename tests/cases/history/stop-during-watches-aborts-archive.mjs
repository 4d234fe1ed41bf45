// A node that gets SIGTERM exits with 0.
//
// 1. 32 HTTP clients watch the changes on an archive. With --control they read pages.
// 2. The archive gets SIGTERM and starts again, up to 60 times. No stop may abort it.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { startArchiveCluster } from "../support/recordings.mjs";

await runCase({ timeoutMs: 200_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startArchiveCluster({ executorCount: 1 });
  const [archive] = cluster.archives;
  await client.write(new Transaction().put("item/a", "sword"));
  const path = `/v1/changes${isControl ? "" : "/watch"}?prefix=item/&after=0`;
  const readRepeatedly = async () => {
    for (;;)
      await fetch(archive.http + path)
        .then((response) => response.arrayBuffer())
        .catch(() => sleep(20));
  };
  Array.from({ length: 32 }, readRepeatedly);
  const violations = [];
  for (let count = 1; count <= 60 && violations.length === 0; count++) {
    await sleep(300);
    const [code, signal] = await cluster.stopNode(archive, "SIGTERM");
    if (code !== 0)
      violations.push(`stop ${count} ended with ${signal ?? code}`, ...cluster.searchLogs(/Tokio/));
    await cluster.startNodes([archive]);
  }
  return createVerdict(violations, "each stop ended with 0");
});
