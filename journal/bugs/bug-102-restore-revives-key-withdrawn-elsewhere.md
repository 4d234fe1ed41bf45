# Bug 102: a restore revived a key that was withdrawn elsewhere

- **Found by** the review of the documented limits.
- **Symptom.** A key that an SDK or a copied profile withdrew after the backup wrote again on the restored chain.
- **Cause.** Only commands with the deployment's own profile left a record.
- **Fix.** Each ledger node keeps its chain's principals in `last-principals.toml`, and `manage kill` and `stop` copy those files. `restore` treats the latest as it treats the backup: a right that it lacks needs a later recorded grant. Asking the running ledger would fail in the outages that need a restore, and reading a node's log would fail on the corrupt ones.
- **Not covered.** If every node that had the withdrawal is lost, no record of it exists. A node writes the file a few milliseconds after it publishes the block.
- **Tests.** `restores_nothing_that_was_withdrawn_after_the_backup`; the case `backups/restore-revives-key-withdrawn-elsewhere`.
