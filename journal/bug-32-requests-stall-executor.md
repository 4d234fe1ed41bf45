# Bug 32: small requests stalled an executor

- **Found by** the independent test of guards.
- **Symptom:** one player's 62 kB cost the executor its lease. Opens with wrong signatures, each in its own frame, had a match revoked.
- **Cause:** each named key was compared with every original key, once per filtered subscriber. And each frame of a read got a whole turn's work.
- **Fix:** long key lists have a sorted index. The frames of a read share one turn, which also counts the keys that a transaction copies.
  A transaction whose size times its subscribers reaches 1 MiB runs from the backlog, so other clients and renewals run between any two of them.
- **Cost:** 2 bytes per key of a searched list above 64 keys.
- **Tests:** `work_limits` in `executor`, and the cases `guards/filtered-update-stalls-executor` and `guards/anonymous-opens-starve-executor`.
- **Open:** the `max_bytes` check of a growing put compares every key with every rule of the token, and a turn does not count that work. With 64 prefixes, 800 long keys and rates above the defaults, one player paused another match for over 2 s. The case `guards/resizing-puts-stall-executor` shows it.
