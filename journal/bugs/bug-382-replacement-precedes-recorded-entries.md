# Bug 382: a new standby committed entries that no recording got

- **Found by** the simulator's check of recordings, in seed 50005398 of 0.2.0.
- **Cause.** A primary holds recorded entries until every executor that could be promoted has them. A replacement got their effect in its copy, and was attached and promoted while they still waited for the old, silent standby. The deposed primary then discarded them.
- **Fix.** A candidate is attached only after the entries that precede its copy have entered the outbox.
- **Rejected.** Sending them with the copy needs a record that 0.2.0 cannot decode. Releasing them at the handover fails if the primary never learns who was promoted.
- **Cost.** If the old standby of a recorded group falls silent during its replacement, it is first detached, so the group is unprotected for about a block.
- **Test.** `uploads_the_entries_that_a_new_standby_got_in_its_copy`.
