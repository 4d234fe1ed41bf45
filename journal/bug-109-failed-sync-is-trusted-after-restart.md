# Bug 109: after a failed fdatasync, a confirmed write is on 0 of 5 disks, and a clean reboot stops the chain for good

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** The voters' thin pool is full for 1 s, so fdatasync of one block fails on all five and they exit. Linux marks the pages clean and keeps them cached. After the restart each voter reads the entry from the page cache, syncs without an error, and commits it: the client's write is confirmed. After SIGTERM, unmount and mount, the entry is on no disk, all five quarantine, and only a restore helps. By reading: a single voter likewise counts as a durable copy while its log has a hole.
- **Cause.** replication/src/storage/open.rs:68-69 trusts what it replays from the page cache; storage.rs `sync_log` leaves the failed bytes in the file.
- **Open.** Fix idea, untried: at open, fdatasync the last segment and evict it (POSIX_FADV_DONTNEED) before the replay, or rewrite and sync everything after the sync mark.
- **Test.** The case `consensus/failed-sync-is-trusted-after-restart`.
