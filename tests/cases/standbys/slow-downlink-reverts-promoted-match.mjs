// P5, P6: the link from the ledger to a match's standby has --kbit (64) and a queue of --queue-ms (800).
// The primary is killed, and the promoted standby serves the match while it reads the committed state
// of 200 kB. A transaction that it applies must commit. --control has 256 kbit/s.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  getOption,
  getTime,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const [primary, standby] = cluster.executors;
  const client = cluster.bridge.createClient();
  const keys = Array.from({ length: 4 }, (_, index) => `unit/${index}`);
  const handle = await client.delegate("match", {
    keys: ["score", ...keys],
    executor: primary.name,
    standby: true,
    transaction: keys.reduce((it, key) => it.put(key, randomBytes(50000)), new Transaction()),
  });
  await waitUntil("a standby", 20000, () => handle.standby);
  const kbit = getOption("kbit", isControl ? 256 : 64);
  cluster.bridge.limitRateFromVoters(standby, kbit, getOption("queue-ms", 800));
  await cluster.stopNode(primary);
  const { committed } = await handle.apply(new Transaction().add("score", 1));
  const startTime = getTime();
  const outcome = await Promise.race([
    committed.then(
      () => "committed",
      (error) => error.code,
    ),
    sleep(180000).then(() => "without an outcome"),
  ]);
  const seconds = getTime() - startTime;
  const { executor, end } = await client.getDelegation("match");
  return {
    hasPassed: outcome === "committed" && !end,
    message: `${seconds.toFixed(1)} s after \`applied\`, the transaction is ${outcome}, and the match is ${end?.reason ?? `active on ${executor}`}`,
  };
});
