# Bug 86: a drain switched to a full or cordoned executor, and a switch postponed a checkpoint

- **Found by** the independent tests of executors and of the operator's tools.
- **Symptom.** A drain overfilled an executor, and gave a cordoned one all protected matches. A transaction with an interval of 30 s waited for a second interval.
- **Cause.** A drain's plan judged a standby only by its load, and without a plan the primary switched anyway. The new primary assumed that inherited transactions were at most 4 s old.
- **Fix.** From block version 5 on, the ledger refuses a switch to a lease that is cordoned or lacks capacity, and plans count the capacity that earlier switches take. The primary moves the members after three refused requests. A failover is never refused. Inherited transactions count as old as the last checkpoint, up to the interval.
- **Cost.** Such a drain takes 3 s longer. A delegation that was idle before a switch may get its checkpoint early, and reports up to one interval too much commit lag.
- **Tests.** The last three of `crates/executor/tests/engine/standby_placement.rs`; the cases `standbys/drain-switches-to-full-executor`, `standbys/drain-switches-to-cordoned-executor` and `standbys/switch-postpones-checkpoint`.
