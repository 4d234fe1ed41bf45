// Every node has the Helm chart's `stop_timeout` and gets one SIGTERM at the same time, as with `helm uninstall`, during a
// recorded match. After the next start, the recording must have every committed transaction.
// `--control` signals the archives once the executors have exited.
import { Transaction, isControl, log, runCase, settle, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true, timeoutMs: 240_000 }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, archiveCount: 2 });
  for (const node of cluster.nodes) editToml(node.config, (config) => (config.stop_timeout = "1h"));
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"], record: true });
  let isPlaying = true;
  const play = async () => {
    for (; isPlaying; await sleep(50)) await game.apply(new Transaction().add("score", 1));
  };
  play();
  await sleep(5000);

  const stopNodes = (nodes) =>
    Promise.all(
      nodes.map(async (node) => log(node.name, "exit:", await cluster.stopNode(node, "SIGTERM"))),
    );
  log("sending SIGTERM");
  const drain = stopNodes(cluster.executors);
  const voterStop = stopNodes(cluster.voters);
  if (isControl) await drain;
  await Promise.all([drain, voterStop, stopNodes(cluster.archives)]);
  isPlaying = false;
  client.close();

  await cluster.startNodes();
  const reader = await cluster.connect();
  const committedCount = Number((await reader.read(["score"])).getInteger("score"));
  let recordedCount = 0;
  const readFrames = async () => {
    for await (const { sequence } of reader.readRecording("match"))
      if (sequence > 0) recordedCount++;
  };
  const { error, isPending } = await settle(readFrames(), 90_000);
  const errors = cluster.searchLogs(/no archive has stored/).length;
  return {
    hasPassed: recordedCount === committedCount,
    message: `the recording has ${recordedCount} of ${committedCount} committed transactions; ${errors} executors exited with unarchived ones; the read: ${isPending ? "pending" : (error ?? "ok")}`,
  };
});
