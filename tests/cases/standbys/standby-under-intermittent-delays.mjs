/**
 * P6: the messages of one executor are delayed intermittently. Its streams with its partner
 * stall for 1 s, during which its ping to the ledger is answered, and then all of its connections stall
 * for 7 s. TCP delivers every message afterwards. No other process or link is affected.
 * The rounds alternate between the standby and the primary. Each revert must be recovered.
 * With --control all connections stall together, for the same 8 s.
 */
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { checkNoLoss, startMatches } from "../support/bridge-matches.mjs";

const ROUND_COUNT = 4;

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const client = cluster.bridge.createClient();
  const matches = await startMatches(client, {
    count: 10,
    valueBytes: 100,
    options: { executor: cluster.executors[0].name, standby: true },
  });
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (
      let attempt = 0;
      attempt < 30 && (attempt < 3 || !matches.every((match) => match.handle.standby));
      attempt++
    )
      await sleep(1000);
    if (!matches.every((match) => match.handle.standby))
      throw new Error("the standbys were not attached within 30 s");
    const { executor } = await client.getDelegation(matches[0].key);
    const faulty = cluster.executors.find((node) => (node.name === executor) === (round % 2 === 1));
    const healers = [
      cluster.bridge.dropPackets([faulty], isControl ? cluster.nodes : cluster.executors),
    ];
    await sleep(1000);
    healers.push(cluster.bridge.dropPackets([faulty], cluster.ledgerNodes));
    await sleep(7000);
    healers.forEach((heal) => heal());
    await sleep(3000);
  }
  return checkNoLoss(matches, 30_000);
});
