# Bug 118: moves multiplied quota usage without a bound, and resumes were then refused

- **Found by** the independent test of executors and checkpoints.
- **Symptom.** 100 matches held 46 MiB under a quota of 64 MiB, and changed their records without growth. Two rolling restarts took the usage to 207 MiB for 10 minutes. After a crash, `resume` got `quota_exceeded`. The chain's limit was passed in the same way.
- **Cause.** A moved predecessor kept its row and its changed values for 10 minutes, although nothing was rolled back to it. No quota can refuse a move, and reassignments had no check either.
- **Fix.** From block version 5, a moved row is archived in its last block. It is kept only if its name continued after a revert in the last 10 minutes, when a replay can still be rolled back to it, and only while both quotas have free bytes. A reassignment has the limit of a resume.
- **Cost.** At a full quota, a client whose replay a move interrupts can get its rollback without a state. Far above a limit, a match is not reassigned, and stays resumable.
- **Tests.** `moves_keep_earlier_values_only_for_a_recent_revert_and_within_the_quota`, `reassignment_has_the_limit_of_a_resume`; the case `quotas/moves-multiply-quota-usage`.
