# Bug 280: a drained standby exited before its promotion

- **Found by** a sweep of the simulator: seed 1006299 of `1cdb9f88` broke P5.
- **Symptom.** An executor was draining when a ledger outage of 14 s began. It was the standby of an empty group, and requested `Promote` because the primary's stream was cut. It exited at 62.9 s.
  Block 21 had put a delegation into that group, and block 22 included the `Promote`. So the delegation left its healthy primary for a lease that nobody served, and reverted when that expired.
- **Cause.** An empty group delayed the exit only while the lease was not suspended. That exception kept an idle drain short during an outage, which the fix of bug 100 gave up elsewhere.
  A standby also learns of a new member only from the primary's stream, so a group that looks empty need not be.
- **Fix.** A drain waits for every group in which the executor is or may become the standby, whatever the state of its lease. `docs/internals/executor.md` already said so.
- **Cost.** If an outage begins after the ledger has committed the drain, and before the primaries have detached that standby, the exit waits for the ledger. A second signal still ends it.
- **Test.** `continues_a_drain_through_an_outage_until_its_promotion_in_an_empty_group_is_decided` in `crates/executor`.
