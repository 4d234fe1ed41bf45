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

## Without UDP

With UDP blocked, nothing told an executor that a frozen voter ran again. Its connections waited for TCP's backoff, or for timeouts that double up to 9.6 s, and could miss every interval in which the voters ran.

While its renewal is late, an executor now sends a *TCP probe* every 100 ms to one voter whose link is unanswered: a connection that it resets as soon as the host answers. An answer that follows a lost probe replaces the link.
That costs at most ten SYNs a second per executor, and two per voter and executor.

| Other option, not built | Reason |
|---|---|
| Shorter timeouts for connection attempts | A voter that 1,000 executors reconnect to, or a slow link, would never complete a handshake. |
| A second connection on which only the voter sends | It needs 5,000 idle connections, and does not survive a restart. |
| No expiry until the voters have run for 2 s without interruption | It is [bug 311](bug-311-repeated-outages-delay-revert.md). |

`keeps_its_lease_without_udp_while_the_voters_run_only_briefly` has freezes of 0.7 to 4.9 s and runs of 150 and 300 ms, and fails with the injected bug `no-tcp-probe`.
On real processes, `leases/repeated-ledger-freezes-without-udp` lost no lease in four runs before the fix either. Its longest wait was 47 s with freezes of 3 s, and is 10 s now.
Intervals that are shorter than 100 ms and three round trips can still be missed.
