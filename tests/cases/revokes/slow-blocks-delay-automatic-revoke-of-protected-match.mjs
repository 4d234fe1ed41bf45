// P4: every voter's syncs take 2.5 s, and the only writer of a match with a standby loses both executors. The records
// must be writable within 15 s. --slow-uplink also limits the primary to 64 kbit/s. --control uses syncs of 100 ms.
import { getOption, hasFlag, isControl, runCase } from "../support/case.mjs";
import { measureLostExecutor } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, () =>
  measureLostExecutor({
    syncMs: isControl ? 100 : getOption("sync-ms", 2500),
    hasSlowUplink: hasFlag("slow-uplink"),
    standby: true,
  }),
);
