// `gap` means "No archive retains that height", and a consumer then starts again without its changes (P8, HIS-4).
// One archive keeps 2 s of changes and the other 7 days. The second is paused until a consumer, whose timeout is 8 s,
// has its result for a height that only the second has. That must not be `gap`. With --control it is not paused.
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

await runCase({ ignoresRejections: true }, async () => {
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
  const consumer = await cluster.connect({ timeoutMs: 8000 });
  if (!isControl) cluster.signalNode(longArchive, "SIGSTOP");
  const result = await settle(consumer.followChanges("item/", savedHeight).next(), 40_000);
  cluster.signalNode(longArchive, "SIGCONT");
  return {
    hasPassed: isControl ? "value" in result : result.error?.code !== "gap",
    message: `the feed: ${describeResult(result)}; the second archive answers ${await getStatus(longArchive)}`,
  };
});
