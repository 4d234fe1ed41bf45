# Bug 324: a voter with an empty table file never started again

- **Found by** deleting, truncating, zeroing and overwriting each file of a store under a real node. Every other change gave a quarantine or had no effect.
- **Cause.** A table is opened by a seek from its end, which fails with `EINVAL` in a file that is shorter than the trailer. That error did not count as corruption, so each start exited with "Invalid argument".
- **Fix.** `convert_read_error` counts it. An archive's index uses the same function.
- **Tests.** `reports_corruption_for_a_table_of_any_shorter_length`; the case `storage/empty-table-stops-voter`.
