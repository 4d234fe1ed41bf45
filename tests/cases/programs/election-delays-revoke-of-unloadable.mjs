// P4: the path from the ledger to an executor drops packets above --max-bytes (500), so it renews its
// lease but cannot read a grant of 50 kB. It gets --matches (6) such grants, 400 ms apart, and the leader
// is killed after --kill-ms (4,000). Each match must be served, or its records writable, within 15 s.
// --control drops only packets above 1400 bytes, so the grants load. --no-kill kills no leader.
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

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const client = cluster.bridge.createClient();
  await client.delegate("first", { keys: ["first"] });
  const maxBytes = getOption("max-bytes", isControl ? 1400 : 500);
  cluster.bridge.dropPackets(cluster.voters, cluster.executors, `ip length > ${maxBytes}`);

  /** Returns the seconds from the grant until the match is served or has ended. */
  async function measureLockTime(name, valueBytes, delayMs) {
    await sleep(delayMs);
    const transaction = new Transaction().put(name, randomBytes(valueBytes));
    let result;
    client
      .delegate(name, { keys: [name], transaction })
      .then((handle) => handle.apply(new Transaction().put(name, "x")))
      .then(
        () => (result ??= "served"),
        () => {},
      );
    let startTime;
    for (const deadline = getTime() + 50; !result && getTime() < deadline; await sleep(100)) {
      const info = await client.getDelegation(name).catch(() => undefined);
      if (info) startTime ??= getTime();
      if (info?.end) result ??= `writable (${info.end.reason})`;
    }
    const seconds = getTime() - (startTime ?? getTime());
    console.log(`${name}: ${result ?? "locked"} after ${seconds.toFixed(1)} s`);
    return seconds;
  }

  if (!hasFlag("no-kill"))
    sleep(getOption("kill-ms", 4000)).then(async () =>
      cluster.stopNode(await cluster.findLeader()),
    );
  const lockSeconds = await Promise.all(
    Array.from({ length: getOption("matches", 6) }, (_, index) =>
      measureLockTime(`large/${index}`, 50000, index * 400),
    ),
  );
  const seconds = Math.max(...lockSeconds);
  return { hasPassed: seconds <= 15, message: `a match stayed locked for ${seconds.toFixed(1)} s` };
});
