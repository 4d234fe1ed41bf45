# Bug 401: an archive that returned late after a restore served lost transactions

- **Found by** the independent test of leads.
- **Cause.** `follow_restore` reset a position only while the ledger had the delegation's row. With a summary, the merge kept the greater, lost position. Uploads of the new chain could also arrive first, and hide the old chain's last segment.
- **Fix.** It always resets the position, and finds the summary's index in the stored entries. Uploads wait until then.
- **Test.** `an_archive_that_returns_long_after_a_restore_keeps_only_the_backups_transactions`, and the case `recordings/late-archive-keeps-lost-transactions`.
- **Remains.** After 24 hours the ledger has forgotten the position, and such an archive drops the recordings that were live at the backup.
