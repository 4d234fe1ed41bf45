// `gap` means "No archive retains that height", and a consumer then starts again without its changes (P8, HIS-4).
// One archive keeps 2 s of changes and the other 7 days. A consumer continues from a height that only the second has,
// while that one is paused for 3 s. With --control it is not paused.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, archiveCount: 2 });
  const [shortArchive, longArchive] = cluster.archives;
  editToml(shortArchive.config, (config) => (config.history_retention = "2s"));
  await cluster.startNodes();
  const client = await cluster.connect();
  const savedHeight = await client.getHeight();
  await client.write(new Transaction().put("item/1", "ann"));
  const getStatus = async (archive) =>
    (await requestJson(`${archive.http}/v1/changes?after=${savedHeight}`)).status;
  await waitUntil(
    "only the second archive retains the height",
    60_000,
    async () => (await getStatus(shortArchive)) === 409 && (await getStatus(longArchive)) === 200,
  );
  const pause = isControl || cluster.pauseNode(longArchive, 3000);
  const readFirstChange = async () => {
    for await (const { changes } of client.followChanges("item/", savedHeight))
      if (changes.length > 0) return changes[0];
  };
  const result = await settle(readFirstChange(), 40_000);
  await pause;
  return {
    hasPassed: result.value?.key === "item/1",
    message: `the feed: ${describeResult(result)}; the second archive answers ${await getStatus(longArchive)}`,
  };
});
