# Bug 30: a repeated join got not_found

- **Found by** a review of the ledger, and then reproduced.
- **Symptom.** A paid join was repeated just after its match was abandoned for lack of a resume, or after a restore. It got `not_found` instead of `already_added`.
- **Cause.** The 10 minutes were counted from the last delegation's end, not from the outcome, and included the heights that a restore skips.
- **Fix.** A status is known while the name's requests are stored, and the deadline excludes skipped heights.
- **Cost.** None.
- **Tests.** `paid_join_is_remembered_after_a_late_outcome_and_after_a_restore`; the cases `payments/repeated-join-forgotten-at-outcome` and `backups/repeated-join-forgotten-in-restore`.
