// P4: an owner revokes a match whose executor needs a minute for the final checkpoint, and all voters restart after
// every block. The records must be writable within 15 s of the ledger's availability. --control restarts no voter.
import { runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { checkEndAmidOutages } from "../support/repeated-outages.mjs";
import { SLOW_UPLINK_BYTES_PER_S, startLargeMatch } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  const { client, game, primaryLink } = await startLargeMatch(cluster);
  primaryLink.upBytesPerS = SLOW_UPLINK_BYTES_PER_S;
  game.revoke().catch(() => {});
  return checkEndAmidOutages(cluster, client);
});
