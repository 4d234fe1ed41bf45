# Bug 430: a withdrawn revoke corrupted the standby's replica

- **Found by** the independent test of payments, in four of eight random loads.
- **Cause.** An automatic revoke gives the machine an ending, and its withdrawal removes that. Neither is an entry of the stream. A standby that was copied in between kept the ending, refused the match's next entry, and discarded the replica of the whole group.
- **Fix.** `ReplicaMember::new` keeps only the ending that the log implies. Every replica is built there, and it works with a primary of 0.2.0 too.
- **Tests.** `standby_that_was_copied_during_a_revoke_continues_after_its_withdrawal`, and `standbys/withdrawn-revoke-corrupts-replica`.
