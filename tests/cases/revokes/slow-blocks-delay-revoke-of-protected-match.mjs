// P4: every voter's syncs take 4 s, and an owner revokes a match with a standby. Both executors' requests need
// 500 ms to reach the voters, at 64 kbit/s. The records must be writable within 15 s. --control uses syncs of 100 ms.
import { getOption, isControl, runCase } from "../support/case.mjs";
import { SLOW_UPLINK_BYTES_PER_S, revokeProtectedMatch } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const slowLinks = ({ links }) =>
    links.forEach((link) =>
      Object.assign(link, { upBytesPerS: SLOW_UPLINK_BYTES_PER_S, delayMs: 500 }),
    );
  const syncMs = isControl ? 100 : getOption("sync-ms", 4000);
  const { seconds, message } = await revokeProtectedMatch(syncMs, slowLinks);
  return { hasPassed: seconds <= 15, message };
});
