# Bug 205: repeated pauses of the ledger expired healthy leases

- **Found by** the independent test of recorded histories. The fix of bug 61 caused it.
- **Symptom.** All voters froze for 2 s and ran for 0.3 s in turn. Executors that never paused were reverted, 6 blocks after their last checkpoint.
- **Cause.** The leader kept its term, and counted each freeze as a slow block of 1.5 s. Four of them used up the TTL, with 1.2 s in which an executor could reconnect.
- **Fix.** The sequencer's thread wakes at least every 100 ms. An interval in which it neither woke nor used the processor for 400 ms is a pause, and the expiry by time does not count it.
  That only delays an expiry, so the argument for a single writer is unchanged.
- **Cost.** Ten wake-ups per second. A leader that pauses again and again expires a dead executor's lease by its height alone.
- **Limit.** The blocks between the pauses count toward the expiry height, so an executor must reach some voter within 12 of them.
- **Tests.** `ledger-core/tests/node/pauses.rs`; the case `leases/repeated-ledger-freezes-expire-leases`.

## The final fix

The [connected clock](../connected-clock.md) replaced the leader's own measurement of silence, and fixed what remained. Its tests are `probes_at_once_after_a_pause`, `replaces_only_an_unanswered_connection_to_a_voter_that_was_paused` and `counts_no_pause_or_partition_toward_an_expiry`.
