// Every voter's syncs take 4 s, the only writer of a match loses its executor, and that executor's uplink needs a minute
// for the final checkpoint. The records must be writable within 15 s. --control uses syncs of 100 ms.
import { getOption, isControl, runCase } from "../support/case.mjs";
import { measureLostExecutor } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, () =>
  measureLostExecutor({
    syncMs: isControl ? 100 : getOption("sync-ms", 4000),
    hasSlowUplink: true,
  }),
);
