# Bug 435: a restart of the voters expired an executor that was 0.9 s away

- **Found by** the independent test of recovery.
- **Cause.** The first renewal waited for TCP's handshake, `Hello` and a status.
- **Fix.** [Renewals as datagrams](../datagram-renewals.md). Their round trip also sets the timeout of a connection attempt, and on a long path the feed is requested directly after `Hello`.
- **Tests.** `keeps_the_leases_of_distant_executors_across_a_restart_of_all_voters` and `leases/restart-expires-distant-executor`. Longer delays are [bug 561](bug-561-lost-feed-of-very-distant-executor.md).
