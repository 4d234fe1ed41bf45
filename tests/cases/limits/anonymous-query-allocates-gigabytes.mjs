// An anonymous query must not take memory far beyond the listener's 512 MiB.
// Three connections each ask for one delegation 4,096 times, with its keys, in a request of 4 KB.
// Trigger: the delegation has a key that no checkpoint covers yet. With --control, none is added.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { Connection, encode, encodeList } from "../support/wire.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const match = await owner.delegate("match", {
    keys: Array.from({ length: 1000 }, (_, index) => `unit/${index}/`.padEnd(256, "x")),
  });
  const connections = await Promise.all(
    [0, 1, 2].map(() =>
      Connection.open(cluster.getNode("ledger-2").address, cluster.profile.chainId),
    ),
  );
  await sleep(1000);
  if (!isControl) {
    // A paused executor sends no checkpoint, so the addition stays pending until the lease expires.
    const { executor } = await owner.getDelegation(match.number);
    process.kill(cluster.getNode(executor).pid, "SIGSTOP");
    const transaction = new Transaction().put("player/late", "joined");
    match.addKeys(["player/late"], { transaction }).catch(() => {});
    await waitUntil("ledger-2 has the addition", 30_000, async () => {
      const { records } = await cluster.getJson("/v1/records/list?prefix=player/", undefined, 1);
      return records?.length > 0 || (await owner.getDelegation(match.number)).end;
    });
  }
  const before = cluster.getPeakMebibytes("ledger-2");
  for (const connection of connections) {
    connection.takeInput();
    connection.sendPayload(
      encode(1, 1, [1, 0], [2, encodeList(Array(4096).fill(match.number)), 1]),
    );
  }
  await waitUntil("the node answers", 60_000, () =>
    connections.every(({ payloads }) => payloads.length),
  );
  const after = cluster.getPeakMebibytes("ledger-2");
  if ((await owner.getDelegation(match.number)).end)
    reportMissedTrigger("the lease expired before the answers");
  const summary = `12 KB of anonymous queries took the node's peak resident memory from ${before} to ${after} MiB`;
  console.log(summary);
  return createVerdict(
    after - before > 512 ? [summary] : [],
    "the node's peak memory grew by less than 512 MiB",
  );
});
