# Bug 25: the kept state lacked records

**Found by** the independent test of permissions and privacy.

**Symptom.** A player's token expired before a revert, and its rollback had no private records. The kept state also showed a join that the
successor declines, and lacked a late fee into an absent record.

**Cause.** The ledger answers an expired token as it answers anyone, and did not say so. It also merged pending additions with rules of its own.

**Fix.** The answer says that it is redacted, and the handle then reports `rolled_back` without a state (`CheckpointExpired`). The kept state is
exactly the last checkpoint, without the pending additions. Since `add_keys` waits for its checkpoint (bug 148), the state has every join that succeeded before the revert,
and none that is later returned. A pending one follows the rollback, in the successor's first snapshot.

**What failed.** Applying the pending additions as a successor does kept a join that the name's outcome later refunded. Leaving it out only once the outcome exists made
the kept state change after its delegation's end, so two writers of one rollback got different states (seed 13).

**The simulator.** Seed 20718 reported a held credit of a free account. The ledger was right: a resumable match holds the keys of a pending addition, also of one that a
successor will decline. The checker took a match's keys from its kept state, and now takes them from its `DelegationInfo`.

**Tests.** `ledger-state/tests/state_machine/kept_state.rs`, `client-core/tests/core/recovery.rs`; the case `payments/rollback-state-has-refunded-join`. The simulator accepts no redacted kept state.
