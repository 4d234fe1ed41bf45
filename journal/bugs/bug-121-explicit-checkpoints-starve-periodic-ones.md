# Bug 121: under overload, explicit checkpoints starve the periodic ones of their executor

- **Found by** the independent test of executors and checkpoints, on `310bec8`, to which line numbers refer.
- **Symptom.** No fault. 200 matches need twice the budget (`writes_per_s` 100), and each calls `requestCheckpoint()` once a second, which is allowed. They commit within 2 s. An equal match on the same executor that requests nothing is not committed in 40 s (1.8 s in the control). Only a checkpoint that fits the unused rest of a write gets through. Read, not run: the victim may be another owner's.
- **Cause.** The leader grants the urgent and periodic shares as one number (`ledger-core/src/builder/write_credits.rs:59`), and the executor spends all of it by urgency first (`Candidate`, `executor/src/engine/state/schedule.rs:116`; `run_slice` in `checkpoints/checkpointer.rs`).
- **Fix.** The schedule counts what periodic checkpoints lack of 30% of the credit. It spends that on the oldest, which it then reports and ranks as urgent, so a large one also gets its writes at once.
- **Cost.** While periodic checkpoints are overdue, explicit, moved and final ones get 70% of the credit. Revoked ones are not limited.
- **Tests.** `keeps_a_share_for_periodic_checkpoints_beside_explicit_ones`; the case `checkpoints/explicit-checkpoints-starve-periodic-ones`.
