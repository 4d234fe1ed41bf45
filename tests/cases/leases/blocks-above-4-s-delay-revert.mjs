// As `slow-disks-delay-revert`, with syncs of 4.2 s.
process.env.SYNC_MS = "4200";
await import("./slow-disks-delay-revert.mjs");
