# Bug 121: under overload, explicit checkpoints starve the periodic ones of their executor

- **Found by** the independent test of executors and checkpoints, on `310bec8`, to which line numbers refer.
- **Symptom.** No fault. 200 matches need twice the budget (`writes_per_s` 100), and each calls `requestCheckpoint()` once a second, which is allowed. They commit within 2 s. An equal match on the same executor that requests nothing is not committed in 40 s (1.8 s in the control). Only a checkpoint that fits the unused rest of a write gets through. Read, not run: the victim may be another owner's.
- **Cause.** The leader grants the urgent and periodic shares as one number (`ledger-core/src/builder/write_credits.rs:59`), and the executor spends all of it by urgency first (`Candidate`, `executor/src/engine/state/schedule.rs:116`; `run_slice` in `checkpoints/checkpointer.rs`).
- **Open.** Fix idea, untried: reserve the periodic share on the executor.
- **Test.** The case `executor/explicit-checkpoints-starve-periodic-ones`.
