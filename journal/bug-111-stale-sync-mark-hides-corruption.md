# Bug 111: a stale sync-mark, or a bad last sector, turns corruption of synced entries into a silent loss

- **Found by** the independent test of the operator's tools, on `310bec8`.
- **Symptom.** A write commits on three voters. Power loss returns the unsynced `sync-mark` to its state of 2 s earlier, and one bit of the entry is inverted. The voters cut their logs as torn, and the chain continues: a linearizable read gives the older value, and all five stay healthy. `--last-sector` gives the same without a stale mark: the log's last 4 KiB are zeroed, so the marked record is unreadable too.
- **Cause.** The mark was rarely synced, and `Storage::open` reported corruption only if the marked record was valid.
- **Fix.** The mark is synced after each sync of the log, before the acknowledgement. A log that ends before the end of the marked record keeps its valid prefix, and counts as lost until the node has recovered.
- **Rejected.** Comparing the log with `published-digest`. A voter publishes what three others have synced, so two intact voters could count as lost after a power loss, and one empty disk would then stop the chain.
- **Cost.** A second sync per write. The acknowledgement waits for it at most 50 ms, because two full syncs of 500 ms would break P4.
- **Remains.** On a disk whose syncs take longer than 50 ms, a power loss within one sync of an acknowledgement leaves that write unmarked. Corruption of that write then passes for a torn one, and the voter counts as one of the two old disks. The case `consensus/slow-mark-sync-hides-corruption` shows it: with three such voters and two that lag, a committed write is lost.
- **Tests.** `log_that_ends_before_the_sync_mark_has_lost_data_until_the_node_has_recovered`, and the case `consensus/stale-sync-mark-hides-corruption`.

## A partly copied log counted as intact

A reading of the code found the same mistake for a wiped voter. It counted as lost only while its log was empty. After its first entries, and after a restart,
it was one of the three intact voters that an outage needs. It now counts as lost until it reaches its minimum, and its first entries create `quarantine/`.
The tests are `wiped_voter_that_restarts_during_its_catch_up_does_not_count_as_intact` and `partly_copied_log_has_lost_data_after_a_restart`.
