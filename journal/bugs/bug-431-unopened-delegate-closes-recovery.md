# Bug 431: an unopened `delegate` closed the recovery of its repetition's match

- **Found by** the independent test of payments. Applied transactions rolled back although the executor returned in time.
- **Cause.** The creator took its own lack of transactions, and `is_unstarted` a committed sequence of 0, as proof that a recovery has nothing to commit.
- **Fix.** A handle that has not opened waits for the recovery's result, and a recoverable delegation is not unstarted. After a final revert, a timed-out call leaves a repetition 2 s to resume.
- **What does not work.** Checking the slots' epochs does not help: the ledger has them only after a checkpoint.
- **Test.** `unopened_creator_resumes_only_after_the_recovery`, and the two cases.
- **Cost.** If the executor dies before the handle opens, `delegate` waits for the recovery timeout: 8 s with a standby, and 0 by default.
