# Bug 384: a failed sync at a voter's start quarantined its intact state and log

- **Found by** the independent test of the record store.
- **How it showed.** After a short fault of three voters' syncs, the chain demanded a restore.
- **Cause and fix.** As in bug 383. All three databases now open through `recover_database`.
- **Test.** The case `storage/failed-sync-at-start-discards-data`.
