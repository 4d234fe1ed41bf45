# Bug 160: commits in an overloaded leader's queue counted as lost

- **Found by** the review of the fix of bug 49, which caused it.
- **Symptom.** The ledger was overloaded, and the executors' links recovered from a few slow seconds. Up to 10 of 70 healthy matches were then revoked.
- **Cause.** The delayed commits arrived together, and waited up to 28 blocks in the leader's queue. Only an incomplete upload could count as progress, so each of those blocks counted as a stall.
- **Fix.** The confirmation of a commit's last part is progress. A commit that waits is repeated after five blocks, and is then confirmed again.
- **Cost.** The executor keeps a delegation whose commits the leader receives, and neither includes nor refuses.
- **Tests.** `revokes_nothing_while_its_commits_wait_in_the_queue_of_the_leader`; the case `checkpoints/queued-commits-count-as-lost`.
