# Bug 32: small requests stalled an executor

- **Found by** the independent test of guards.
- **Symptom:** one player's 62 kB cost the executor its lease. Opens with wrong signatures, each in its own frame, had a match revoked.
- **Cause:** each named key was compared with every original key, once per filtered subscriber. And each frame of a read got a whole turn's work.
- **Fix:** long key lists have a sorted index. The frames of a read share one turn, which also counts the keys that a transaction copies.
  A transaction whose size times its subscribers reaches 1 MiB runs from the backlog, so other clients and renewals run between any two of them.
- **Cost:** 2 bytes per key of a searched list above 64 keys.
- **Tests:** `work_limits` in `executor`, and the cases `limits/filtered-update-stalls-executor` and `limits/anonymous-opens-starve-executor`.

## The check of a token's scope

- **Symptom:** with 64 prefixes, 800 long keys and rates above the defaults, one player's growing puts paused another match for over 2 s.
- **Cause:** the `max_bytes` check compares every key with every rule, and a turn did not count that work. Each operation on a named key also repeated its comparisons.
- **Fix:** the check adds an estimate of its time to the turn, and compares each name of a transaction once.
- **Tests:** `turn_counts_the_keys_that_the_check_of_a_growing_put_compares`, and the case `limits/resizing-puts-stall-executor`, whose pause is now 35 ms.
