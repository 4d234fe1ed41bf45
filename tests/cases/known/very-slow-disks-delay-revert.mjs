// As `slow-disks-delay-revert`, with syncs of 2.5 s. An expiry then takes more blocks than fit into 15 s.
process.env.SYNC_MS = "2500";
await import("./slow-disks-delay-revert.mjs");
