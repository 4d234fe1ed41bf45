// P4: the only writer of a match loses its executor, and all voters restart after every block. The records must be
// writable within 15 s of the ledger's availability. --slow-uplink also limits the executor to 64 kbit/s.
// --control restarts no voter.
import { hasFlag, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { checkEndAmidOutages } from "../support/repeated-outages.mjs";
import { SLOW_UPLINK_BYTES_PER_S, startLargeMatch } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  const { client, network, primaryLink } = await startLargeMatch(cluster);
  if (hasFlag("slow-uplink")) primaryLink.upBytesPerS = SLOW_UPLINK_BYTES_PER_S;
  network.executor.setPartitioned(true);
  return checkEndAmidOutages(cluster, client);
});
