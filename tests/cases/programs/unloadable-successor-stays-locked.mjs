// P4, DEL-9: the path from the ledger to one executor drops packets above --max-bytes (1400), so it
// renews its lease but cannot read a grant. The other executor is drained, which moves a match of
// --records (4) times 50 kB there. Within 15 s the match must be served, or its records writable.
// --control drops nothing. --leader-only leaves the paths from the followers intact.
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
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const [source, target] = cluster.executors;
  const client = cluster.bridge.createClient();
  const keys = Array.from({ length: getOption("records", 4) }, (_, index) => `unit/${index}`);
  const handle = await client.delegate("match", {
    keys: ["score", ...keys],
    executor: source.name,
    transaction: keys.reduce(
      (it, key) => it.put(key, randomBytes(getOption("value-bytes", 50000))),
      new Transaction(),
    ),
  });
  await (
    await handle.apply(new Transaction().add("score", 1))
  ).committed;
  const maxBytes = getOption("max-bytes", 1400);
  const voters = hasFlag("leader-only") ? [await cluster.findLeader()] : cluster.voters;
  if (!isControl) cluster.bridge.dropPackets(voters, [target], `ip length > ${maxBytes}`);
  await cluster.stopNode(source, "SIGTERM");
  const startTime = getTime();
  let result;
  handle.apply(new Transaction().add("score", 1)).then(
    () => (result ??= "served"),
    () => {},
  );
  let info;
  for (; !result && getTime() < startTime + 60; await sleep(200)) {
    info = await client.getDelegation("match");
    if (info.end) result ??= `writable (${info.end.reason})`;
  }
  const seconds = getTime() - startTime;
  return {
    hasPassed: seconds <= 15,
    message: `${seconds.toFixed(1)} s after the move, the match is ${result ?? `neither served nor writable on ${info.executor}`}`,
  };
});
