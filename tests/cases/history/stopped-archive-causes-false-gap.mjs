// history.md: `gap` means "No archive retains that height", and `unavailable` lets the consumer keep its height.
//
// 1. archive-1 keeps changes for 7 days, and archive-2 for 4 s. A key changes, and that height expires on archive-2.
// 2. archive-1 stops for 5 s, as for a restart. With --control it keeps running.
// 3. A consumer asks for the change meanwhile, through the TypeScript SDK and the command line. It must not get `gap`.
import {
  Transaction,
  createVerdict,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ timeoutMs: 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, archiveCount: 2, genesis: {} });
  const [long, short] = cluster.archives;
  editToml(short.config, (config) => (config.history_retention = "4s"));
  await cluster.startNodes();
  const client = await cluster.connect();
  const savedHeight = await client.getHeight();
  await client.write(new Transaction().put("item/sword", "ann"));
  const hasExpired = async () =>
    (await cluster.getStatus(short))?.archive.oldest_height > savedHeight;
  await waitUntil("the height expires on archive-2", 30_000, hasExpired);

  if (!isControl) await cluster.stopNode(long, "SIGTERM");
  const feed = settle(
    client.followChanges("item/", savedHeight)[Symbol.asyncIterator]().next(),
    40_000,
  );
  const command = cluster.tryCommand(
    "client",
    "changes",
    "--prefix",
    "item/",
    "--after",
    savedHeight,
  );
  await sleep(5000);
  if (!isControl) await cluster.startNodes([long]);
  const results = [
    `TypeScript: ${describeResult(await feed)}`,
    `the command: ${(await command).output}`,
  ];
  return createVerdict(
    results.filter((result) => /\bgap\b/.test(result)),
    results.join("; "),
  );
});
