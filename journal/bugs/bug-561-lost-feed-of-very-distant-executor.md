# Bug 561: an executor that is 1.4 s or more away loses its lease with its connections

Open. It is the rest of [bug 435](bug-435-restart-expires-distant-executor.md).

- **Found by** the scripted runs for that bug. After a restart of all voters, 1.3 s each way passed, 1.4 s failed in 2 runs of 6, and 1.5 s always. On real packets, 1.4 s passed once.
- **Cause.** A new feed takes three round trips, or four with TLS, after up to one for a refused attempt. Datagrams keep a lease for at most 12 s without a feed. Above 1.5 s, `CONNECT_TIMEOUT` also ends each attempt.
- **Tried.** The feed no longer waits for a status, and attempts get five round trips. That raised the bound from 0.8 s.
- **What a fix needs.** At 2.4 s the three round trips alone take 14.4 s, in which the executor serves nothing. A longer lease would break P4, so the feed itself would have to travel without a connection.
- **Test.** `keeps_the_leases_of_executors_at_any_supported_delay_across_a_restart_of_all_voters`, an expected failure.
