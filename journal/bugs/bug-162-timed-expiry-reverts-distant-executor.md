# Bug 162: slow syncs and a long round trip reverted a healthy executor

- **Found by** the independent review of the fixes.
- **Symptom.** At a round trip of 1.4 s and syncs of 1.1 s or more, leases ended by time. The code before the fix of bug 61 fails the same case by height.
- **Cause.** A gap of 0.8 s between two blocks counted as a silent feed, and started probes. Each block reset a link's timeout to 1.2 s, whatever its round trip. So a working link was replaced, which took longer than the 6 s that the timed expiry leaves.
- **Fix.** An established link's timeout, and a connection attempt's, include the round trip of the last small commit. The feed's timeout is the median of the last three gaps plus 0.4 s, from 0.8 to 6 s.
- **Cost.** A dead link is noticed later by that round trip, and a dead feed by the excess of the block time. Late renewals go through every voter meanwhile.
- **Tests.** `keeps_its_links_and_its_route_at_a_long_round_trip_with_slow_blocks`, `feed_timeout_follows_the_median_gap_between_blocks`; the case `leases/timed-expiry-reverts-distant-executor`.
