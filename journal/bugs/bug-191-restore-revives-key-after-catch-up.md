# Bug 191: a restore revived a key whose grant and withdrawal the surviving node had missed

- **Found by** the independent test of the operator's tools.
- **Symptom.** A node caught up from a snapshot past a grant and its withdrawal. With it as the only survivor, the key wrote again after a restore.
- **Cause.** A gap in the fix of bug 102. The node saved `last-principals.toml` only if the principals differed, so the file kept a height below the grant's, and the restore repeated that grant. A grant and its withdrawal in one block, or between two views, would do the same.
- **Fix.** It also saves the file unless it retains every block since its last check and none of them edits a principal.
- **Cost.** One more small synced write per start and per loaded snapshot.
- **Tests.** `excludes_a_grant_only_if_every_later_block_is_retained_and_has_no_edit`; the case `backups/restore-revives-key-after-catch-up`.
