// P1, DEL-9: the path from the ledger to a match's standby drops packets above 1400 bytes. The primary
// is killed, and the expiry of its lease promotes that standby, which cannot read the committed
// state of 4 times --value-bytes (50,000). A transaction that it applies must commit or be rolled back
// within 30 s. --control drops nothing.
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
  const valueBytes = getOption("value-bytes", 50000);
  const handle = await client.delegate("match", {
    keys: ["score", ...keys],
    executor: primary.name,
    standby: true,
    transaction: keys.reduce((it, key) => it.put(key, randomBytes(valueBytes)), new Transaction()),
  });
  await waitUntil("a standby", 20000, () => handle.standby);
  if (!isControl) cluster.bridge.dropPackets(cluster.voters, [standby], "ip length > 1400");
  await cluster.stopNode(primary);
  const { committed } = await handle.apply(new Transaction().add("score", 1));
  const startTime = getTime();
  const outcome = await Promise.race([
    committed.then(
      () => "committed",
      (error) => error.code,
    ),
    sleep(60000).then(() => "without an outcome"),
  ]);
  const seconds = getTime() - startTime;
  const { executor, end } = await client.getDelegation("match");
  return {
    hasPassed: seconds <= 30,
    message: `${seconds.toFixed(1)} s after \`applied\`, the transaction is ${outcome}, and the match is ${end?.reason ?? `active on ${executor}`}`,
  };
});
