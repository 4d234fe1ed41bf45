// The only other executor is in a distant region (a round trip of 260 ms to the primary
// and to the ledger, without loss), and the delegation has `remoteStandby`. It never gets a standby.
// `--control` uses a round trip of 80 ms.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { addLedgerProxies, createLink, startProxy } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const roundTripMs = isControl ? 80 : Number(process.env.ROUND_TRIP_MS ?? 260);
  const cluster = await Cluster.create({ executorCount: 2, regions: "eu,au", genesis: {} });
  const [local, remote] = cluster.executors;
  (await addLedgerProxies(remote)).delayMs = roundTripMs / 2;
  const address = await startProxy(remote.address, { ...createLink(), delayMs: roundTripMs / 2 });
  editToml(remote.config, (config) => (config.advertised_address = address));
  await cluster.startNodes();
  const client = await cluster.connect();

  // The distant executor itself is healthy.
  const other = await client.delegate("other", { keys: ["other"], executor: remote.name });
  await (
    await other.apply(new Transaction().add("other", 1))
  ).committed;

  const game = await client.delegate("match", {
    keys: ["score"],
    region: "eu",
    standby: true,
    remoteStandby: true,
    checkpointIntervalMs: 5000,
  });
  const startTime = Date.now();
  const standby = await waitUntil("a standby", 60000, () => game.standby).catch(() => null);
  const waitMs = Date.now() - startTime;
  await sleep(3000);
  const applied = await game.apply(new Transaction().add("score", 1));
  await cluster.stopNode(local, "SIGKILL");
  const outcome = await applied.committed.then(
    () => "committed",
    (error) => error.code,
  );
  return {
    hasPassed: standby !== null && outcome === "committed",
    message: `at a round trip of ${roundTripMs} ms the standby was ${standby} after ${waitMs} ms; after a kill of the primary the last transaction was ${outcome}`,
  };
});
