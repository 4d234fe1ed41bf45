# Bug 60: returned records were not writable at a quota

- **Found by** the independent tests of payments, permissions and operations.
- **Symptom.** At a full quota, a write of the same size to a reverted match's record got `quota_exceeded` for 10 minutes. Far above it, so did a close with a refund.
- **Cause.** An ended row stays charged for its records, and the first write charges a record again. The check took that for growth.
- **Fix.** Before it refuses a write, the leader measures it against a copy in which the abandonments have run and the changed records have left their rows. Closes and revokes count only their receipts. No hash changes.
- **Cost.** One more trial for a write that seems to grow a full quota. The usage can exceed a limit by the records of ended rows, until those are archived.
- **Tests.** `returned_records_are_writable_and_closable_far_above_a_quota`; the five cases `*/quota-refuses-*`.
