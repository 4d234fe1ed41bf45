// P5. Only the link between the two executors is slow (2 Mbit/s), and on each, one match with a
// standby writes transactions that each take about 1.9 s on it, one at a time. Its commits wait for the standby until they
// expire, which the executor counts as checkpoints lost on the way to the ledger. It stops renewing its lease,
// and stops the checkpoints of its other matches. `--control` leaves the link fast. `--ttl8` sets lease_ttl_blocks = 8.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { createLink, startProxy } from "../support/proxies.mjs";
import { createRequire } from "node:module";
import { resolve } from "node:path";

const WebSocket = createRequire(resolve("package.json"))("ws");
const LINK_BYTES_PER_S = Number(process.env.LINK_BYTES_PER_S ?? 250000);
const RECORD_BYTES = Number(process.env.RECORD_BYTES ?? 60500);
const RECORD_COUNT = Number(process.env.RECORD_COUNT ?? 8);
const MATCH_COUNT = Number(process.env.MATCH_COUNT ?? 1);

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  if (process.argv.includes("--ttl8"))
    editToml(cluster.genesisPath, ({ parameters }) => (parameters.lease_ttl_blocks = 8));
  const [first] = cluster.executors;
  const link = { ...createLink(), upBytesPerS: isControl ? Infinity : LINK_BYTES_PER_S };
  const directAddresses = new Map();
  for (const executor of cluster.executors) {
    const address = await startProxy(executor.address, link);
    directAddresses.set(address, executor.address);
    editToml(executor.config, (config) => (config.advertised_address = address));
  }
  await cluster.startNodes();
  // Clients bypass the proxies.
  const createSocket = (url) =>
    new WebSocket(url.replace(/[\d.]+:\d+/, (address) => directAddresses.get(address) ?? address));
  const client = await cluster.connect({ createSocket });
  const startLarge = async (executor, index) => {
    const keys = Array.from(
      { length: RECORD_COUNT },
      (_, record) => `${executor}/${index}/${record}`,
    );
    return {
      keys,
      game: await client.delegate(`${executor}/${index}`, { keys, standby: true, executor }),
    };
  };
  const primaries = process.argv.includes("--one-way") ? [first] : cluster.executors;
  const larges = await Promise.all(
    primaries.flatMap(({ name }) =>
      Array.from({ length: MATCH_COUNT }, (_, index) => startLarge(name, index)),
    ),
  );
  const smalls = await Promise.all(
    cluster.executors.map(({ name }) => client.delegate(name, { keys: [name], executor: name })),
  );
  await waitUntil("the standbys", 10000, () => larges.every(({ game }) => game.standby));
  const eventCounts = { failed_over: 0, rolled_back: 0 };
  larges.forEach(({ game }) =>
    game.addListener(({ type }) => type in eventCounts && eventCounts[type]++),
  );

  const endTime = Date.now() + 45000;
  let [maxLagMs, rollbackCount] = [0, 0];
  const writeLarge = async ({ keys, game }) => {
    while (Date.now() < endTime) {
      await game
        .apply(keys.reduce((it, key) => it.put(key, randomBytes(RECORD_BYTES)), new Transaction()))
        .catch(() => sleep(100));
    }
  };
  const writeSmall = async (game, index) => {
    while (Date.now() < endTime && rollbackCount === 0) {
      const applied = await game
        .apply(new Transaction().add(cluster.executors[index].name, 1))
        .catch(() => null);
      const startTime = Date.now();
      applied?.committed.then(
        () => (maxLagMs = Math.max(maxLagMs, Date.now() - startTime)),
        () => rollbackCount++,
      );
      await sleep(100);
    }
  };
  larges.forEach(writeLarge);
  await Promise.all(smalls.map(writeSmall));
  await sleep(2000);
  const countLines = (pattern) => cluster.searchLogs(pattern).length;
  const warningCount = countLines(/not renewing the lease/);
  return {
    hasPassed: warningCount === 0 && rollbackCount === 0,
    message: `${warningCount} skipped renewals, ${countLines(/the lease has ended/)} lost leases; matches without a standby: longest commit lag ${maxLagMs} ms, ${rollbackCount} transactions rolled back; events of those with one: ${JSON.stringify(eventCounts)}`,
  };
});
