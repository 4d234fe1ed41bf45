# Bug 311: repeated outages stretched the 15 s

- **Found by** the simulator, once it counted every election toward a lease's 15 s: 2 of about 500 random runs, each with many outages a few seconds apart.
- **Symptom.** The short intervals of availability between the outages added up to over 15 s while a dead executor's lease was live.
- **Cause.** The [connected clock](../connected-clock.md) was in memory, so a restart of all voters reset it. The lease then expired only by height, and each interval yields few blocks.
- **Fix.** Each voter keeps the clock, the contacts and the remaining TTL of each recent height in its file `liveness`, so a restart equals a pause. The time in which it was down counts on neither clock, which keeps the argument for P2.
- **Cost.** A write and a sync per 100 ms on a thread of its own, but only while a lease has been silent for 2 s, and for 10 s after a start. The first outage can therefore lose 2 s of silence.
- **Measured.** `leases/repeated-outages-delay-revert`: over 15 s before, and 6.7 to 7.0 s in five runs now.
- **Tests.** `keeps_the_silence_and_the_self_fence_of_a_lease_across_a_restart_of_all_voters`, `expires_only_the_failed_executors_lease_while_all_voters_restart_repeatedly`, and the injected bug `liveness-not-recorded`. The simulator counts all available time toward a lease's 15 s.

| Other option | Result |
|---|---|
| The clock and the contacts in each block | Not built. An interval that ends before its first block would count for nothing, and an election takes most of an interval. |
| A record in the steady state too | Not built. It would add ten syncs a second to the disk of the log. |
| A voter whose clock has jumped trusts a settled peer's contacts at once | Two tests failed: an executor that reaches only a paused leader needs the 2 s to show that it lives. |
