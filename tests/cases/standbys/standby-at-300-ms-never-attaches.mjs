// STB-8, P6: the only other executor is in a region with a round trip of ROUND_TRIP_MS (320) to the
// primary, without loss, and the delegation has `remoteStandby`. It must get that standby, so that a
// kill of the primary rolls nothing back. --control uses a round trip of 200 ms.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { createLink, startProxy } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const roundTripMs = isControl ? 200 : Number(process.env.ROUND_TRIP_MS ?? 320);
  const cluster = await Cluster.create({ executorCount: 2, regions: "eu,au", genesis: {} });
  const [local, remote] = cluster.executors;
  const address = await startProxy(remote.address, { ...createLink(), delayMs: roundTripMs / 2 });
  editToml(remote.config, (config) => (config.advertised_address = address));
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", {
    keys: ["score"],
    region: "eu",
    standby: true,
    remoteStandby: true,
    checkpointIntervalMs: 5000,
  });
  const startTime = Date.now();
  const standby = await waitUntil("a standby", 45000, () => game.standby).catch(() => null);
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
