# Bug 379: random delays stalled an executor's feed until its lease expired (partly fixed)

- **Found by** the simulator's P5, in seed 41041308 of `fd4fd10e`. The independent test of recovery showed it on real packets, where 7 of 8 executors lost their lease.
- **Cause.** A renewal could name a height at most 9 blocks ahead of the feed. The feed stood still for 8.5 s, because its source changed six times and lost the blocks that were on their way.
- **Fix.** [Renewals as datagrams](../datagram-renewals.md), which name up to a TTL ahead. Another voter overtakes the source only by more than their round trip. That left one lost lease in 200 runs, after ten changes of the source. So every third source without a block is kept for 5 s, if datagrams are answered.
- **Test.** `keeps_every_lease_under_random_delays`, which lost a lease in one run of 17, and now in none of 200.
- **Open.** On real packets, `leases/random-delays-cost-lease` still fails in 4 runs of 8, on a busy host. Each lost one of its 8 executors. These were not traced. Probably TCP stalls the feed for longer than the 12 s that datagrams cover.
