# Bug 25: the kept state lacked records

**Found by** the independent test of permissions and privacy.

**Symptom.** A player's token expired before a revert, and its rollback had no private records. The kept state also showed a join that the
successor declines, and lacked a late fee into an absent record.

**Cause.** The ledger answers an expired token as it answers anyone, and did not say so. It also merged pending additions with rules of its own.

**Fix.** The answer says that it is redacted, and the handle then reports `rolled_back` without a state (`CheckpointExpired`). The ledger applies
pending additions with the executor's own state machine, which copies the records once more for such a query.

**Tests.** `ledger-state/tests/state_machine/kept_state.rs`, `client-core/tests/core/recovery.rs`. The simulator no longer accepts a redacted kept state.

**Open.** The kept state has a pending join that the name's outcome later refunds. Leaving it out once the outcome exists was tried, and undone: the kept state then
changes after its delegation's end, so two writers of one rollback get different states, which the simulator refuses (seed 13). A rollback is usually reported before the
outcome, when nobody knows whether a successor will apply the join. The case `economy/rollback-state-has-refunded-join` shows it.
