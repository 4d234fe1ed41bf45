# Bug 394: the procedure for a dispute, or a restart, quarantined three intact logs

- **Found by** the independent test of earlier tests' leads.
- **How it showed.** The guide copied an intact voter's older snapshot to three voters. They set their logs aside, and the chain needed a restore. A plain restart with a wrong state hash did the same.
- **Cause.** Any unusable state took the log into the quarantine. `--save-backup` had also compacted the log up to the unusable snapshot.
- **Fix.** If the snapshot's file passes its checksums, but has a wrong hash, a corrupt store or a position before the log, the voter keeps its log and its vote. It starts as a diverged node, and loads a peer's state. A restart therefore ends such a dispute, and replaces the guide's four steps. `--save-backup` compacts nothing. A store's mark of corruption counts only if a scan at the next start fails too.
- **Lead.** After a quarantine, `load_first_state` built the import's store as a third copy. It now waits, as on an empty disk, until the log needs it.
- **Cost.** Such a start counts as one divergence. A marked store is read up to its corrupt block.
- **Tests.** `continues_when_three_voters_restart_with_unusable_states_and_intact_logs`, `keeps_a_committed_log_that_starts_after_the_snapshot`, `a_failed_read_makes_the_next_open_fail_only_if_it_fails_again`, and the case `storage/older-snapshot-quarantines-logs-in-dispute`.
