# Bug 109: after a failed fdatasync, a confirmed write is on 0 of 5 disks, and a clean reboot stops the chain for good

- **Found by** the independent test of the operator's tools, on `310bec8`.
- **Symptom.** The voters' thin pool is full for 1 s, so fdatasync of one block fails on all five and they exit. Linux marks the pages clean and keeps them cached. After the restart each voter reads the entry from the page cache, syncs without an error, and commits it: the client's write is confirmed. After SIGTERM, unmount and mount, the entry is on no disk, all five quarantine, and only a restore helps.
- **Cause.** `Storage::open` trusted what it replayed from the page cache, and its sync found no dirty page.
- **Fix.** Before the replay, it writes the last segment again from the sync mark on, and syncs it. Evicting the pages instead is only advice to the kernel. Earlier segments and snapshots need nothing: they are used only after a sync that succeeded.
- **Cost.** One more sync per start. Without a mark, the start rewrites the whole segment, about 64 MiB at most.
- **Tests.** `start_rewrites_the_records_whose_sync_may_have_failed`, and on real ext4 the case `storage/failed-sync-is-trusted-after-restart`.
