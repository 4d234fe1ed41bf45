// Every voter's syncs take 2.5 s, and the only writer of a match loses its executor. The records must be writable
// within 15 s. --control uses syncs of 100 ms.
import { getOption, isControl, runCase } from "../support/case.mjs";
import { measureLostExecutor } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, () =>
  measureLostExecutor({
    syncMs: isControl ? 100 : getOption("sync-ms", 2500),
    hasSlowUplink: false,
  }),
);
