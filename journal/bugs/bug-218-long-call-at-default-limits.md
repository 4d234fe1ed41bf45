# Bug 218: a call within the default `max_call_fuel` cost the lease, and causes failovers

- **Found by** a lead of the independent test of recorded histories. The fix of bug 72 had left it.
- **Symptom.** On a host with a load of 100 on 32 cores, a tick of 10 million fuel that missed the caches stopped its executor for 4 s and more. Its match failed over twice, and then both leases expired.
- **Cause.** Only a chain with more than the default `max_call_fuel` had the time limit, on the assumption that a unit takes at most 100 ns.
- **Fix.** The limit of 2 s now depends on the match: it applies above the default fuel of 1 million, on every chain. A standby compiles the same variant.
- **Cost.** Such a match has a check in each loop and function, which was not measured, and a call near 2 s may trap on one host and not on another. An owner that uses one module on both sides of the threshold has it compiled twice.
- **Second fix.** A call runs on the thread that sends heartbeats, so one of over 250 ms still caused a failover. Every 100 ms of a time-limited call, the epoch handler now writes an empty payload to each stream, in both roles.
  That resets the peer's silence, and a primary discounts the lag of a busy standby by up to 2 s. The event loop lends the streams' codecs to the handler, and only while it has such a match.
  The thread that advances the epochs had inherited the compiler's niceness of 10, and the case failed 1 run of 4 at a load of 180 on 32 cores. It now starts with the process.
- **Rejected.** A longer silence timeout lengthens every real failover. Running such calls only between turns would limit them to one connection per 0.5 ms on a full core.
- **Checked under starvation.** The case `programs/long-ticks-starve-other-owners-calls` once rolled back its quiet match before this fix. That repeated with the executor on one core beside 4 busy loops: its loop stopped for about 7 s, and the lease expired. With the fix, 9 runs beside 4 to 20 busy loops, with up to three owners of such ticks, lost no lease.
  The margin is small: in 6 of them the executor fenced itself for an instant. The pause after a long call is a quarter of its CPU time, which was about 0.1 s after a call of 2 s.
- **Tests.** `limits_the_time_of_calls_above_the_default_fuel_on_the_primary_and_the_standby`. `keeps_both_executors_of_a_group_while_one_sends_busy_notices`, and the case `programs/long-call-causes-failover`.
