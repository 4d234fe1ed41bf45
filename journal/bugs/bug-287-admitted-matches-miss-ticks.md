# Bug 287: admitted matches miss ticks at twice the capacity

- **Found by** `scripts/test-full-size`. **Open**, with no attempt in code.
- **Symptom.** With 12,000 programs offered to four executors, those that were admitted ran 88 to 99% of their ticks in three runs. The test requires 99%. The variant with standbys passed one of three runs.
- **Cause.** Unknown. The tests need idle cores, and the load average was 12 to 30. The number admitted varied from 2,133 to 2,942, so the cost of a call may have changed after its admission. `310bec8` was not run for comparison.
- **Test.** `utilization::admitted_matches_keep_their_ticks_at_twice_the_capacity`. It measures speed, so CI does not run it.
