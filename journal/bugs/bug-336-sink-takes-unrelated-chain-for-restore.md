# Bug 336: a sink took an unrelated chain for a restore

- **Found by** an independent test of the sink. A profile of another game's restored chain replaced the table's rows.
- **Cause.** The sink knew a restore only by its greater generation.
- **Fix.** `restore` keeps the first 4 bytes of the backup's chain ID, and the sink requires them too. Both halves collide with a probability of 2^-32.
- **Rejected.** A list of ancestors in the state needs a new table, a query, and a rule for the hashes of released restores. No table has been mirrored across one of those, so they need no ancestry.
- **Test.** `keeps_the_table_from_a_restore_of_an_unrelated_chain`.
