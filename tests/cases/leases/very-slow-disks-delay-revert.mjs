// As `slow-disks-delay-revert`, with syncs of 2.5 s. Only the executor's missing reports then expire its lease in time.
process.env.SYNC_MS = "2500";
await import("./slow-disks-delay-revert.mjs");
