# Bug 153: a path to the leader that dropped large packets reverted healthy matches

- **Found by** the review of the fix of bug 49, which caused it.
- **Symptom.** Only the path to the leader dropped full-size packets. 22 of 23 matches were revoked and reverted after 12 s, although every follower would have forwarded their commits.
- **Cause.** After an upload timed out, the executor connected to the same voter again. Its status and the renewals passed, so nothing changed the route, and the final checkpoints took it too.
- **Fix.** For 10 s after an upload timed out, a voter does not become the feed's source while a current follower has an older timeout or none. So the voters take turns if several paths fail. The preference ends while a renewal is overdue, or after 2 s without a feed.
- **What failed.** A follower that was left for its late upload kept its blocked connection, which renewals use as a bypass. In the case of bug 49, where every path fails, one delegation then ended after 17.6 s. That connection is now replaced.
- **Cost.** While the fault lasts, the executor tries the leader again every 10 s, which delays commits by up to 2.4 s.
- **Remains.** Each failed path takes 1.6 to 2.4 s. If the first three that it tries all fail, the delegation can be revoked before it finds one that works.
- **Tests.** `commits_through_a_follower_while_other_paths_drop_large_packets`; the case `leases/large-packet-loss-to-leader-reverts`.
