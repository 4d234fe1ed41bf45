# Bug 320: a path that passed only the start of each upload delayed the revoke and stopped other matches

- **Found by** an experiment in the engine's tests, whose link lost each part that ended beyond a fixed offset, and blocked its connection.
- **Symptom.** At offset 1,100, of 12 runs 10 revoked after 239 to 939 blocks instead of 150, one not within 1,000, and one lost the lease. At offset 2,100 and 64 kbit/s, a small match beside 12 kB stopped committing.
- **Causes.**
  - Any confirmed 1,024 bytes were progress for every waiting commit, also the first part of each new attempt.
  - The lost part was the first request on each new connection, so the demand behind it never arrived, and the leader gave no credit. The engine's tests hid that, because their leader grants credit unasked.
  - The stalled commit's unsent bytes used up the slow link's allowance for new commits.
  - A commit of several checkpoints could be valid for hundreds of blocks, so those that would have passed were revoked with it.
- **Fix.** A stalled upload counts only for itself, and delays others for a bounded time.
  - Progress is an offset beyond all that the delegation's attempts have reached since its last answer. The repetition of earlier bytes neither counts nor resets the count. If it counted, a slow link that has lost 500 kB would revoke a match that is about to commit.
  - After three timeouts without a part that reaches the least of their offsets, the commits of at least that size are *blocked* (`upload_backoff.rs`). They pause for 8 blocks after each timeout, use no allowance, and get no excuse from the progress of others. Shared commits stay below half of that size.
  - A commit of several checkpoints is valid for at most 30 blocks.
- **Result,** with credit only on demand, over offsets of 1,000 to 16,384, sizes of 1.5 to 400 kB, and both rates:

  | Beside the stalled checkpoints | Revoke, in blocks | The others' worst lag, in blocks |
  |---|---|---|
  | One match of 8 bytes | 151 to 170 | 12 |
  | One of 5 kB, beside three | 156 to 180 | 19 |
  | One of 1,200 bytes, which first shares their commit | 160 to 169 | 43 |
  | 20 of 200 bytes, beside three | 160 to 194 | 27 |
- **What failed.** A threshold of 1,200 bytes for progress helped only at offset 1,100. Without the limit of 30 blocks, 20 small matches were revoked beside 400 kB at 64 kbit/s.
- **Cost.** After three timeouts, a large upload starts up to 3.2 s late when the path recovers.
- **Tests.** `crates/executor/tests/engine/partial_uploads.rs`; the case `checkpoints/partial-uploads-delay-revoke`.
