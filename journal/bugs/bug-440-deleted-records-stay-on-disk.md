# Bug 440: deleted records never left the disk

- **Found by** the independent tests of the record store and of the limits.
- **How it showed.** A queue with 640 MB of records had a store of 6.3 GB after 6.7 GB of writes.
- **Cause.** fjall merges the cheapest tables. One of deletions is small and overlaps much, so it stayed above its values.
- **Fix.** After a batch, the store looks up the last entries of 128 evenly spaced blocks (`garbage.rs`). If garbage exceeds 256 MiB and half the live data, a thread compacts all tables while the batches continue. The history's index does the same. The estimate needs no counter, so it finds what 0.2.0 has left.
- **Rejected.** A strategy of our own needs lsm-tree's private types. Merging level by level with `PullDown`, beside the normal strategy, can leave overlapping runs in the last level, where a deletion may be dropped before its value. Tombstone counts miss the sizes of the values.
- **Cost.** The compaction writes the live data once more, after at least half as much was deleted or overwritten. The files then peak at about 2.5 times the live data. It does not start without that free space, and logs a warning. If 64 batches arrive during it, the merger or the archiver waits for its end. Estimates take at most 5% of that thread's time.
- **Tests.** `frees_deleted_values_that_it_finds_at_an_open`, `frees_the_expired_records_of_a_large_view`, and the case `storage/deleted-records-stay-on-disk`.
