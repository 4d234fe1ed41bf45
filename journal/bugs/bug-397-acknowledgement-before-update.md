# Bug 397: a subscriber's `state` lacked its own acknowledged transaction

- **Found by** the independent test of the clients. After lost acknowledgements and connection resets, 20 of 20 matches overwrote a committed move.
- **Cause.** The handle inferred `Applied` from the ledger or from a grant, and reported it before the update. The C library did the same after it had dropped updates.
- **Fix.** Such acknowledgements, and the commits after them, wait for the next state. They are reported earlier only when no transaction can follow: before a rollback or the close. Bugs 590 and 593 complete this.
- **What does not work.** Reporting them at the delegation's end is too early, because a successor accepts the stale move.
- **Test.** `reports_an_inferred_acknowledgement_after_the_state_that_includes_it`, `defers_an_acknowledgement_until_the_state_has_its_dropped_update`, `sdks/state-lacks-acknowledged-transaction`.
- **Cost.** A subscribed writer learns of those outcomes only when it has reconnected, or the delegation has ended.
