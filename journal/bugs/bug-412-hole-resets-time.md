# Bug 412: after a hole, `fromLatest` had a wrong `timeMs`

- **Found by** the independent test of leads: 909 ms instead of 6,920.
- **Cause.** An earlier delegation whose last entry was missing counted with 0 ms.
- **Fix.** It counts with its last stored entry or state, as it does for a reader from the beginning.
- **Test.** `a_delegation_whose_end_is_missing_counts_with_its_last_stored_time`, and the case `recordings/hole-resets-time-of-latest-frame`.
