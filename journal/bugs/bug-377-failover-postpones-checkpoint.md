# Bug 377: under overload, a failover postponed a checkpoint by most of a round

- **Found by** the loss of a zone in [`distributed/million-players`](../separate-machines.md#a-million-players).
- **Symptom.** A round of checkpoints took 18.5 s, but the ticks of promoted matches waited for up to 40 s.
- **Cause.** A new primary counted inherited transactions as at most 4 s old, or one checkpoint interval ([bug 86](bug-86-switch-targets.md)), because the delegation may have been idle since its last checkpoint. Credits go by age, so the match went to the end of the round.
- **Fix.** The limit is also at least the executor's own latest commit lag. Credits make that equal on all executors.
- **Rejected.** The primary's heartbeat could carry its oldest change, but that changes the stream's format and scans all delegations per heartbeat. Without any limit, an idle delegation would report hours of lag and raise the alert.
- **Result.** The lag of the promoted matches' ticks fell from 19.5 to 15.5 s at p50, and from 28.0 to 21.0 s at p90. The worst fell only from 38.2 to 33.7 s.
- **Still open.** An executor that has committed no checkpoint knows no lag, and still assumes 4 s. That case is common: clients fill some executors to 283 matches, and 7 of 20 sampled ones had none, but 44% of the sample's replicas. So the rejected heartbeat is the fix after all.
- **What failed.** The first guess for the rest was a last commit with only young checkpoints. A decaying maximum of the lags changed nothing on one machine, and was dropped.
- **Tests.** `keeps_the_age_of_inherited_transactions_under_overload`, and the expected failure `keeps_the_age_of_inherited_transactions_on_an_executor_without_delegations`, in `crates/executor/tests/engine/standby_placement.rs`.
