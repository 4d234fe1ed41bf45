# Bug 72: calls within their fuel cost the lease

- **Found by** the independent test of programs and data.
- **Symptom.** With the greatest `max_call_fuel`, ticks that followed pointers through 7 MiB reverted a match without a program on the same executor.
- **Cause.** A load costs one unit of fuel also if it misses every cache, so one call could take seconds. A sole owner's ticks also ran back to back, and each renewal left only after the next tick, when it had expired.
- **Fix.** After a call of 50 ms or more, no program runs for a quarter of that time. On a chain that allows more than 10 million units, code is compiled with epoch checks, and a call traps after 2 s.
- **What failed.** The pause alone: on a busy host a single call outlasted the lease. A higher price for loads, or a lower `MAX_FUEL`, would break existing programs and chains.
- **Cost.** Only on such a chain: a check in each loop and function, which was not measured, and a call near 2 s may trap on one host and not on another.
- **Tests.** `runs_no_program_for_a_while_after_a_long_call`, `traps_a_call_that_exceeds_the_time_limit`; the case `programs/call-within-fuel-costs-lease`.
