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

**Not covered.** A path that loses only large commits, while the same executor's small checkpoints pass.

**Wrong guess in a test.** I expected a rollback when an executor is cut off from its clients only. It sends a final
checkpoint after the revoke, so nothing that was applied is lost. A rollback needs the upload blocked as well, which is
now a second test.
