// P4: the only writer of a match loses its executor, whose uplink needs a minute for the final checkpoint. 8.5 s later,
// every voter's syncs start to take 2 s, and the next two blocks 4 s. The records must be writable within 15 s.
// --control uses syncs of 100 ms.
import { getTime, isControl, runCase, sleep } from "../support/case.mjs";
import {
  SLOW_UPLINK_BYTES_PER_S,
  createSlowDiskCluster,
  measureRevoke,
  slowDownSyncs,
  startLargeMatch,
} from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await createSlowDiskCluster(isControl ? 100 : 2000, 1);
  const { client, network, primaryLink } = await startLargeMatch(cluster);
  primaryLink.upBytesPerS = SLOW_UPLINK_BYTES_PER_S;
  network.executor.setPartitioned(true);
  const startTime = getTime();
  await sleep(8500);
  slowDownSyncs(cluster);
  const seconds = await measureRevoke(client, startTime);
  return {
    hasPassed: seconds <= 15,
    message: `the records were locked for ${seconds.toFixed(1)} s after the cut`,
  };
});
