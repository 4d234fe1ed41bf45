// P4: the owner cannot reach the executor, and reports it. The revoke never follows.
// By default the voters' syncs take 1.1 s, so blocks are over 1 s apart. With `--round-trip`, blocks are normal,
// and the executor's round trip to the ledger is 1.7 s. `--control` uses 0.6 s for either.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { addLedgerProxies, createLink, startProxy } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const [executor] = cluster.executors;
  const [ledgerLink, clientLink] = [await addLedgerProxies(executor), createLink()];
  const address = await startProxy(executor.address, clientLink);
  editToml(executor.config, (config) => (config.advertised_address = address));
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"], autoResume: false });
  await (
    await game.apply(new Transaction().add("score", 1))
  ).committed;
  const number = game.number;

  if (process.argv.includes("--round-trip")) {
    for (; ledgerLink.delayMs < (isControl ? 300 : 850); await sleep(400)) ledgerLink.delayMs += 50;
  } else {
    const injection = `inject=fdatasync:delay_exit=${isControl ? 600_000 : 1_100_000}`;
    for (const { child, log } of cluster.voters) {
      cluster.spawnProcess(
        [
          "strace",
          "-f",
          "-qq",
          "-o",
          "/dev/null",
          "-e",
          "trace=fdatasync",
          "-e",
          injection,
          "-p",
          child.pid,
        ],
        log,
      );
    }
  }
  await sleep(6000);
  const getHeight = async () =>
    (await (await fetch(`${cluster.voters[0].http}/v1/status`)).json()).height;
  const [cutTime, cutHeight] = [Date.now(), await getHeight()];
  clientLink.isCut = true;
  const end = await waitUntil(
    "the end",
    60_000,
    async () => (await client.getDelegation(number)).end,
    { intervalMs: 300, retriesErrors: true },
  ).catch(() => null);
  const [lockedMs, blockCount] = [Date.now() - cutTime, (await getHeight()) - cutHeight];
  const revokeCount = cluster.searchLogs(/no writer reaches/).length;
  return {
    hasPassed: end !== null && lockedMs <= 15_000,
    message: `after ${lockedMs} ms and ${blockCount} blocks the end is ${end && end.reason}; the executor sent ${revokeCount} revokes`,
  };
});
