// P4: every voter's syncs take 4 s, and the only writer of a match loses its executor shortly before a block. So it
// reports in a transaction, and only every 8 s. The executor's slow uplink makes it replace its connection to the leader,
// which loses that report. The records must be writable within 15 s. --control uses syncs of 100 ms.
import { isControl, runCase } from "../support/case.mjs";
import { measureLostExecutor } from "../support/slow-blocks.mjs";

await runCase({ ignoresRejections: true }, () =>
  measureLostExecutor({ syncMs: isControl ? 100 : 4000, hasSlowUplink: true, phase: 0.7 }),
);
