# Bug 345: a relay without its executor stalled spectators, and opened its old copy

- **Found by** an independent test of the relays.
- **Cause.** It waited 15 s, and a join needed only a copy.
- **Fix.** The [rule of freshness](../relays.md#freshness).
- **Tests.** `spectators_leave_a_relay_that_is_cut_from_the_executor_and_none_opens_its_old_copy`, and the case `relays/silent-cut-from-executor-stalls-spectators`.
