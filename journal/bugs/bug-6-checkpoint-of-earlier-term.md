# Bug 6: a checkpoint of an earlier term was accepted

- **Found by** the independent test of leads from reading the code.
- **Symptom.** A primary paused while it packed a commit, and its group left and returned. About 20 matches then acknowledged transactions and never committed again.
- **Cause.** The ledger infers a checkpoint's term from its commit's `reference_height`, which the executor read at the seal. So the ledger accepted the old checkpoint, the executor ignored that, and their bases differed. Each refusal was retried without limit.
- **Fix.** The seal drops every checkpoint whose delegation has left since it was packed. Independently, three consecutive refusals of any cause make the executor revoke that delegation, and 54 make it give up the lease. Refusals for overload do not count. To reload the base instead could overwrite committed transactions that the executor lacks.
- **Cost.** One table lookup per checkpoint.
- **Tests.** `crates/executor/tests/engine/refusals.rs`; the case `checkpoints/checkpoint-of-earlier-term-is-accepted`.
