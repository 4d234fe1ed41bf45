# Bug 24: the kept state of a failed replay was uncommitted

**Found by** the review of the documented limits.

**Symptom.** A replay failed at its second transaction. The rollback reported a state with the first, and a second crash removed it.

**Cause.** The handle took the state of such a rollback from the successor's snapshot.

**Fix.** Every rollback takes its state from the ledger. The handle stops sending, requests a checkpoint, waits for the outcome of what it has
replayed, and then reads the checkpoint. The notice arrives one checkpoint later than before, and waits through a ledger outage.

**Tests.** `rolls_back_the_rest_of_a_failed_replay_once_its_start_has_an_outcome` in `client-core/tests/core/recovery.rs`. The simulator no longer accepts
a snapshot as a kept state.
