// LIM-4 and P7: with default options, `abandon()` takes a match back from an executor with a slow uplink.
// 1. A match takes a fee of 10. Its executor's uplink to the ledger drops to 80 kbit/s.
// 2. The owner applies 480 kB, and calls `abandon()`.
// 3. The call must succeed, and the wallet must have its fee again.
// --control leaves the uplink fast.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  describeResult,
  getTime,
  isControl,
  runCase,
  runShell,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet", 100));
  const keys = Array.from({ length: 8 }, (_, index) => `unit/${index}`);
  const game = await client.delegate("match", {
    keys: ["pool", ...keys],
    fees: [{ source: "wallet", target: "pool", amount: 10 }],
  });
  const ports = cluster.voters.flatMap((voter) => [voter.clientPort, voter.peerPort]);
  limitMarkedPackets(isControl ? 100 : 0.08);
  runShell("ip link set lo gso_max_size 1500; tc qdisc add dev lo parent 1:1 bfifo limit 12000");
  setRules([
    `meta skgid ${cluster.executors[0].groupId} tcp dport { ${ports} } meta priority set 1:1`,
  ]);
  await Promise.all(keys.map((key) => game.apply(new Transaction().put(key, randomBytes(60_000)))));
  const startTime = getTime();
  const result = await settle(game.abandon(), 45_000);
  const seconds = (getTime() - startTime).toFixed(1);
  await sleep(2000);
  const balance = (await client.read(["wallet"])).getInteger("wallet");
  const { end } = await client.getDelegation("match");
  return {
    hasPassed: "value" in result && balance === 100n,
    message: `after ${seconds} s, the result of abandon() is ${describeResult(result)}; the match is ${end?.reason} and ${end?.continuation.type}, and the wallet has ${balance} of 100`,
  };
});
