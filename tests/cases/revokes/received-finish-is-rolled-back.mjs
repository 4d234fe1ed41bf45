// P5: an executor with a ledger link of 218 kbit/s receives a `finish`, and its owner is then cut from it.
// The executor keeps its lease, so the finish must commit. --control leaves out the cut.
// The final checkpoint has `--values` (5) values of 64 KiB.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  getOption,
  getTime,
  isControl,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { getLeaseIds, startMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const [executor] = cluster.executors;
  const keys = [..."abcdefg"].slice(0, getOption("values", 5));
  const [owner, observer] = [cluster.bridge.createClient(0), cluster.bridge.createClient(1)];
  await owner.write(new Transaction().add("pool", 100));
  await startMatches(observer, { count: 8, valueBytes: 4096, intervalMs: 400 });
  const game = await owner.delegate("game", {
    keys: [...keys, "pool"],
    checkpointIntervalMs: 60000,
  });
  const leaseId = (await getLeaseIds(observer))[executor.name];
  const device = `dev out${executor.index}`;
  runShell(`tc qdisc add ${device} root handle 1: htb; tc class add ${device} parent 1: classid 1:1 htb rate 1gbit quantum 1500
  tc qdisc add ${device} parent 1:1 tbf rate 218kbit burst 3200 limit 200000
  ${cluster.voters.map(({ ip }) => `tc filter add ${device} parent 1: protocol ip u32 match ip dst ${ip} flowid 1:1`).join("\n")}`);
  await sleep(8000);
  for (const key of keys)
    (await game.apply(new Transaction().put(key, randomBytes(65536)))).committed.catch(() => {});
  const finish = game.finish(new Transaction().credit("pool", "wallet/bob", 100), "bob").then(
    () => "committed",
    (error) => error.code,
  );
  const startTime = getTime();
  await sleep(100);
  if (!isControl) cluster.bridge.dropPackets([executor], [cluster.bridge.clientHosts[0]], "", true);
  const result = await Promise.race([finish, sleep(70000).then(() => "pending")]);
  const { end } = await observer.getDelegation("game");
  const hasKeptLease = (await getLeaseIds(observer))[executor.name] === leaseId;
  const balance = (await observer.read(["wallet/bob"])).getInteger("wallet/bob");
  return {
    hasPassed: result === "committed",
    message: `the finish is ${result} after ${(getTime() - startTime).toFixed(1)} s; end ${end?.reason}; wallet/bob=${balance}; lease kept: ${hasKeptLease}`,
  };
});
