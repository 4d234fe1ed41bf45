# Bug 313: a replay that cannot succeed closes the recovery

**Symptom.** With `replay` and an uncommitted late fee, a handle resumed at once, could not replay, and rolled back transactions that its executor could have recovered.

**Cause.** Before it resumed, the handle checked only that it was the sole writer. It checked the pending additions on the successor, after the resume had closed the [recovery](../recovery.md).

**Fix.** A handle with transactions to replay first fetches the kept state, and resumes early only if that state allows the replay. It also waits if the state has additions and is redacted, if an addition has interrupted an earlier replay, or if a rollback is already pending.

**Cost.** One query precedes the resume of a recoverable delegation. A field in `DelegationInfo` would save it, but changes the wire format. An addition between the resume and the replay still causes a rollback.

**Tests.** `replay_that_the_kept_state_forbids_waits_for_the_recovery`, `interrupted_replay_waits_for_the_recovery_if_its_successor_has_a_new_addition`, and `handles/failing-replay-closes-recovery`.
