# Bug 367: a recording kept a reset that a restore had lost

- **Found by** an independent test, `recordings/restore-keeps-lost-slot-reset`.
- **Cause.** The catalog kept the lost reset, and the restored chain repeated its generation, so the next player began at the backup.
- **Fix.** A restore removes the lost resets, and reads those that they had replaced from the chunks. A copied chunk can still have a lost generation, so a reset at the end of a delegation counts only if the next one shows it.
- **Tests.** The case, and `a_reset_without_a_committed_entry_counts_only_if_the_next_delegation_has_it`.
