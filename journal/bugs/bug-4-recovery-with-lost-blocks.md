# Bug 4: a recovery with lost blocks reused delegation numbers

- **Found by** the independent test of the operator's tools.
- **Symptom.** Three voters lost their disks, and the operator followed the guide to accept the loss. A new match got the number of a lost one, which its executor still ran, and that match's write was committed to another wallet.
- **Cause.** The chain kept its ID, leases and counters. Heights, versions, cursors and tokens could repeat in the same way, and a replica with the lost blocks never advanced.
- **Fix.** That recovery is now a restore, which already separates all of these. `leasehold ledger --save-backup` supplies the backup from a stopped node's files. The voters refuse the former steps: they tell each other that the chain has started, and a discarded log counts as lost without its `quarantine/`.
- **Cost.** Clients need new profiles, and every match reverts to its checkpoint. A poll's answer has one more field.
- **Not covered.** Three voters with old disks, or `--unsafe-poll-answers` with one, cannot be told from intact ones. Both are outside the guarantees.
- **Tests.** `three_corrupt_voters_keep_the_others_from_continuing_without_their_entry`, `crates/cli/tests/system/offline_backup.rs`; the case `backups/recovery-with-lost-blocks-corrupts-new-match`.
