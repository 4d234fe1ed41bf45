# A lease that renews without committing

**Problem.** One event loop applies transactions and renews the lease, so I expected that a stuck executor could not
keep its lease. `rolls_back_when_only_the_upload_of_checkpoints_is_blocked` disproved that for one kind of stall. Its proxy
drops each commit that carries a checkpoint, and passes the others. While the checkpoints were in flight, the next
renewal had none to carry, so it passed. The records were still locked after 45 s, and no client was told anything.

| Option | Result |
|---|---|
| The SDK revokes when its transactions do not commit | Not built. A client cannot tell this from the ledger's overload, in which a wait of 120 s is healthy. |
| Stop renewing when the oldest uncommitted transaction is too old | Not built, for the same reason: it breaks P5. |
| Stop sending empty renewals after 12 blocks in which every commit with checkpoints expired unanswered | Chosen. The records are writable within 15 s in that test. |

Overload shows as a lack of credits or as a refusal, and neither counts: an answer of any kind ends the run of losses,
and so do 7 blocks without a loss. Renewals that carry checkpoints still go out, so one that arrives restores the lease.
The test of 20 times the budget for 60 s still reverts nothing.

**A path that loses only large commits.** The first version counted losses per executor, so any small checkpoint ended the run,
and also renewed the lease. Losses are now counted per delegation, and during a stall only the stalled delegations' checkpoints are sent
(`rolls_back_when_only_large_commits_are_lost`). The executor's other delegations revert with the lease, since it has no way to give up one.
(It has one now: see `bug-49-lost-large-packets.md`.)
Counting by commit size was not built: unrelated losses of large commits at the peak would join into one run.

**Wrong guess in a test.** I expected a rollback when an executor is cut off from its clients only. It sends a final
checkpoint after the revoke, so nothing that was applied is lost. A rollback needs the upload blocked as well, which is
now a second test.

## An executor that reaches only followers

The simulator showed it by accident: with one link down, a running executor lost its lease while four voters answered it.

| Option | Verdict |
|---|---|
| The leader hands over to a voter that the executor reaches | Not built. Executors with different links would pass the leadership around. |
| A follower splices a TCP connection to the leader | Not built. It is driver code on both sides, which the simulator cannot run. |
| A follower forwards only renewals | Not built. The lease would live while large checkpoints never commit. |
| A follower forwards demand and commits, and returns credits and refusals | Chosen |

The executor already moved its feed to a follower after 800 ms without a block, and that connection proves the lease. It now sends there
whatever it would send to the leader, and keeps probing for a direct link. The follower verifies the signatures, and passes one message over its
bulk connection. The direct path gained one comparison per command. A follower that hears the leader may not reach it, so while a renewal is two
blocks late the executor tries each follower for 900 ms. Registration is not forwarded: an executor without a lease has nothing to lose. That was
wrong in one case, which the simulator found: the leader committed the registration and was cut off before its receipt arrived, so the lease took a
delegation and expired. The executor now repeats a pending registration to the followers, which answer with the receipt once they have it.

The simulator's `executor_cut_from_leader` cuts an executor from the leader and perhaps another voter, and does not count as the executor's fault.
