# Bug 111: a stale sync-mark, or a bad last sector, turns corruption of synced entries into a silent loss

- **Found by** the independent test of the operator's tools, on `310bec8`.
- **Symptom.** A write commits on three voters. Power loss returns the unsynced `sync-mark` to its state of 2 s earlier, and one bit of the entry is inverted. The voters cut their logs as torn, and the chain continues: a linearizable read gives the older value, and all five stay healthy. `--last-sector` gives the same without a stale mark: the log's last 4 KiB are zeroed, so the marked record is unreadable too.
- **Cause.** The mark was rarely synced, and `Storage::open` reported corruption only if the marked record was valid.
- **Fix.** The mark is synced after each sync of the log, before the acknowledgement. A log that ends before the end of the marked record keeps its valid prefix, and counts as lost until the node has recovered.
- **Rejected.** Comparing the log with `published-digest`. A voter publishes what three others have synced, so two intact voters could count as lost after a power loss, and one empty disk would then stop the chain.
- **Cost.** A second sync per write.
- **Tests.** `log_that_ends_before_the_sync_mark_has_lost_data_until_the_node_has_recovered`, `acknowledges_no_write_unless_the_mark_is_synced`, and the case `storage/stale-sync-mark-hides-corruption`.

## Slow disks

At first the acknowledgement waited at most 50 ms for the mark, because two syncs in turn double the time of a block, which breaks P4 at syncs of 1.1 s. So on slower disks
the same loss remained within one sync of a power loss. A corrupt mark, and a failed sync of it, hid corruption too.

- **Fix.** An acknowledgement always waits for a second file. On a slow disk that is `tail-copy`, which has the write's bytes and is synced in parallel with the log. It is overwritten in place, with a checksum per sector,
  so a start can tell three states apart. A complete copy repairs the log. A mixture of valid old and new sectors was never acknowledged, and proves that all earlier bytes were synced.
  An invalid sector is corruption, and a cut of the log then counts as a loss, as it does beside a corrupt mark. A failed sync of either file stops the node.
- **Rejected.** A mark that is synced in parallel, without the data: a power loss can store three such marks and no entry, which looks like three corrupt entries, so the ledger would stay down. Counting every torn tail as a loss has the same effect.
- **Cost.** A slow disk writes each byte twice, and has a file of 4 MiB. Its first two slow writes after a start, and those above 3.8 MB, take two syncs in turn.
- **Assumes** that a power loss does not tear a sector of 512 bytes. If it does, that voter counts as lost, and no data is.
- **Tests.** `storage/tests/slow_disk.rs`, `invalid_record_is_a_loss_if_the_sync_mark_is_corrupt_too`, and the cases `storage/slow-mark-sync-hides-corruption` and `storage/slow-disks-hide-corruption`.

## A partly copied log counted as intact

A reading of the code found the same mistake for a wiped voter. It counted as lost only while its log was empty. After its first entries, and after a restart,
it was one of the three intact voters that an outage needs. It now counts as lost until it reaches its minimum, and its first entries create `quarantine/`.
The tests are `wiped_voter_that_restarts_during_its_catch_up_does_not_count_as_intact` and `partly_copied_log_has_lost_data_after_a_restart`.
