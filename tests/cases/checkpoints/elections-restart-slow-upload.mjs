// P5: an executor's link to the ledger has 70 kbit/s, and a match has 120 kB to commit, which needs about 16 s.
// The leader restarts every 8 s. The bytes must commit within 60 s. --control leaves out the restarts.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  getTime,
  isControl,
  runCase,
  runShell,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const client = cluster.bridge.createClient();
  const game = await client.delegate("game", { keys: ["a", "b"], autoRevoke: false });
  const device = `dev out${cluster.executors[0].index}`;
  runShell(`tc qdisc add ${device} root handle 1: htb; tc class add ${device} parent 1: classid 1:1 htb rate 1gbit quantum 1500
  tc qdisc add ${device} parent 1:1 tbf rate 70kbit burst 3200 limit 8000
  ${cluster.voters.map(({ ip }) => `tc filter add ${device} parent 1: protocol ip u32 match ip dst ${ip} flowid 1:1`).join("\n")}`);
  const transaction = new Transaction().put("a", randomBytes(60000)).put("b", randomBytes(60000));
  let result = "pending";
  (await game.apply(transaction)).committed.then(
    () => (result = "committed"),
    (error) => (result = error.code),
  );
  const startTime = getTime();
  while (result === "pending" && getTime() < startTime + 60) {
    await sleep(8000);
    if (isControl) continue;
    const leader = await waitUntil("a leader", 10000, () => cluster.findLeader(), {
      retriesErrors: true,
    });
    await cluster.stopNode(leader);
    cluster.startNode(leader);
  }
  return {
    hasPassed: result === "committed",
    message: `the transaction is ${result} after ${(getTime() - startTime).toFixed(0)} s`,
  };
});
