// P4: four fully connected voters must run the ledger when the leader's path drops full-size
// packets (an MTU black hole). One write of 4 KB follows, and the executor of a delegation is killed.
// `--control` puts the same fault on a follower.
import { Transaction, isControl, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";

const TIMEOUT_MS = 30000;

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.delegate("match", { keys: ["pool"] });
  const leader = await cluster.waitForLeader();
  const node = isControl ? cluster.voters.find((voter) => voter !== leader) : leader;
  setRules([
    `meta skgid ${node.groupId} tcp dport { ${cluster.voters.map((voter) => voter.peerPort)} } meta length > 1400 drop`,
    `tcp dport ${node.peerPort} meta length > 1400 drop`,
  ]);
  client.write(new Transaction().put("record", new Uint8Array(4096))).catch(() => {});
  await sleep(1000);
  await cluster.stopNode(cluster.executors[0]);
  log(await cluster.describeNodes());
  const startTime = performance.now();
  const isWritable = await client.waitUntilWritable(["pool"], TIMEOUT_MS).then(
    () => true,
    () => false,
  );
  const duration = ((performance.now() - startTime) / 1000).toFixed(1);
  log(
    await cluster.describeNodes(),
    "/readyz:",
    await Promise.all(cluster.voters.map((voter) => cluster.isReady(voter))),
  );
  return {
    hasPassed: isWritable,
    message: `the dead executor's record is ${isWritable ? "writable" : "still locked"} after ${duration} s`,
  };
});
