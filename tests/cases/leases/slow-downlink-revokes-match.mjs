// P5: the link from the ledger to each of 20 executors has --kbit (64) and a queue of --queue-ms (800).
// Its match adds 100 kB, which needs about 20 s. No executor may revoke its match. --control has 256 kbit/s.
// --cut-ms N also cuts each link once during that read, and --loss N drops N% of its packets.
// --grant loads the 100 kB as a new match instead.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  getOption,
  getTime,
  hasFlag,
  isControl,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches } from "../support/bridge-matches.mjs";

const kbit = getOption("kbit", isControl ? 256 : 64);

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 20, bridge: true });
  const client = cluster.bridge.createClient();
  const results = await Promise.all(
    cluster.executors.map(async (executor, index) => {
      const [match] = await startMatches(client, {
        prefix: executor.name,
        count: 1,
        valueBytes: 20,
        intervalMs: 400,
        options: { executor: executor.name, autoRevoke: false },
      });
      cluster.bridge.limitRateFromVoters(executor, kbit, getOption("queue-ms", 800));
      if (hasFlag("loss")) {
        const condition = `numgen random mod 100 < ${getOption("loss", 0)}`;
        cluster.bridge.dropPackets(cluster.voters, [executor], condition);
      }
      await sleep(5000);

      const keys = [`unit/${index}/0`, `unit/${index}/1`];
      const transaction = keys.reduce(
        (it, key) => it.put(key, randomBytes(50000)),
        new Transaction(),
      );
      const startTime = getTime();
      const name = hasFlag("grant") ? `large/${index}` : match.key;
      const options = { keys, transaction, executor: executor.name, autoRevoke: false };
      const load = hasFlag("grant")
        ? client.delegate(name, options).then((it) => it.apply(new Transaction().put(keys[0], "x")))
        : match.handle.addKeys(keys, { transaction });
      const join = load.then(
        () => "joined",
        (error) => error.code,
      );
      if (hasFlag("cut-ms")) {
        await sleep(1400 + index * 100);
        const restoreLink = cluster.bridge.dropPackets(cluster.voters, [executor], "", true);
        await sleep(getOption("cut-ms", 0));
        restoreLink();
      }
      const result = await join;
      const seconds = (getTime() - startTime).toFixed(1);
      const { end } = await client.getDelegation(name);
      console.log(`${executor.name}: ${result} after ${seconds} s, ${end?.reason ?? "active"}`);
      return end?.reason === "revoked";
    }),
  );
  const revokedCount = results.filter(Boolean).length;
  return {
    hasPassed: revokedCount === 0,
    message: `${revokedCount} of ${results.length} executors revoked their matches`,
  };
});
