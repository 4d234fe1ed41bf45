# Bug 328: a new player waited for the rate that the previous one had used

- **Symptom.** After one refused transaction of 500 kB at 2 kB/s and a `resetSlot`, the next player could not write. The debt was 250 s.
- **Cause.** A bucket admits any amount until it is empty, and belonged to the slot.
- **Fix.** All buckets belong to the slot's generation.
- **Tests.** `a_new_player_does_not_wait_for_the_rate_that_the_previous_one_has_used`, and the case `access/new-player-inherits-used-rate`.
