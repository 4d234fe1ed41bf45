# Bug 343: spectators stalled on a relay that could not reach the successor

- **Found by** an independent test of the relays.
- **Cause.** The timeout of 15 s counted only while the copy was live, and it is not between two delegations.
- **Fix.** The [rule of freshness](../relays.md#freshness).
- **Tests.** `spectators_leave_a_relay_that_cannot_reach_the_successor`, and the case `relays/unreachable-successor-stalls-spectators`.
