# Bug 207: one owner's long ticks starved the calls of all others

- **Found by** the independent test of recorded histories. The fix of bug 72 caused it.
- **Symptom.** Beside ticks of over 50 ms that were always due, 0 of another owner's 100 trivial calls were applied in 21 s.
- **Cause.** The pause after a long call refused every call, and the next tick started at its end, before any retry arrived. An owner that used no time did not count as a rival.
- **Fix.** The pause stops only the owners that made a long call in the last 10 s. A long call that starts in a pause stops all, so at most two are consecutive.
  If a pause delays another owner, the caller waits 1.5 times its call's time, which leaves that owner's retries an interval to arrive in.
- **What lost.** A pause for the caller alone lets several owners' long calls follow each other without end, which is bug 72.
- **Cost.** While an owner with a recent long call is being delayed, the other one gets 40% of the core.
- **Tests.** `executor/tests/engine/long_calls.rs`, `leaves_time_after_the_pause_for_an_owner_that_it_delayed`; the case `programs/long-ticks-starve-other-owners-calls`.
