// P4: renewals by UDP do not keep the records of an executor locked that has lost all its connections.
// 1. A firewall drops all TCP packets between an executor and the voters, but no datagram.
// 2. 7 s later, the leader is killed. The executor's match must revert within 15 s of the first fault.
// --control drops the datagrams too.
import { getTime, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const client = cluster.bridge.createClient();
  const { number } = await client.delegate("match", { keys: ["score"], autoRevoke: false });
  const leader = await cluster.findLeader();
  await sleep(3000);
  const rule = `meta l4proto { tcp${isControl ? ", udp" : ""} }`;
  cluster.bridge.dropPackets(cluster.voters, cluster.executors, rule, true);
  const startTime = getTime();
  sleep(7000).then(() => cluster.stopNode(leader));
  await waitUntil("the revert", 60_000, async () => (await client.getDelegation(number)).end);
  const seconds = getTime() - startTime;
  return { hasPassed: seconds <= 15, message: `the match reverted after ${seconds.toFixed(1)} s` };
});
