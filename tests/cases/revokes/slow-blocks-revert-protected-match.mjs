// P4, P6: every voter's syncs take 2.2 s, and an owner revokes a match whose primary has an uplink of 64 kbit/s.
// The standby must return all transactions within 15 s. --fault kill, pause or cut fails the primary in another way.
// --control uses syncs of 100 ms.
import { getOption, isControl, runCase } from "../support/case.mjs";
import { SLOW_UPLINK_BYTES_PER_S, revokeProtectedMatch } from "../support/slow-blocks.mjs";

const FAULTS = {
  uplink: ({ primaryLink }) => (primaryLink.upBytesPerS = SLOW_UPLINK_BYTES_PER_S),
  cut: ({ primaryLink }) => (primaryLink.isCut = true),
  kill: ({ cluster, primary }) => cluster.stopNode(primary),
  pause: ({ cluster, primary }) => cluster.getNode(primary).child.kill("SIGSTOP"),
};

await runCase({ ignoresRejections: true }, async () => {
  const { seconds, isCommitted, message } = await revokeProtectedMatch(
    isControl ? 100 : getOption("sync-ms", 2200),
    FAULTS[getOption("fault", "uplink")],
  );
  return { hasPassed: seconds <= 15 && isCommitted, message };
});
