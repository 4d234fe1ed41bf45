# Bug 23: a self-fenced executor answered reads

- **Found by** the independent test of executors.
- **Symptom.** An executor that was cut from the ledger answered `read` with rolled-back state, after the successor had committed newer transactions.
- **Cause.** Only transactions checked the self-fence. The same gap existed between a move or a revoke on the ledger and its arrival in the feed.
- **Fix.** In those states a read waits for the renewal, or for the delegation's end, after which the SDKs repeat it on the successor.
- **Cost.** Reads wait through a ledger outage of more than about 5 s, as transactions do, and during a hand-back.
- **Tests.** `crates/executor/tests/engine/reads.rs`; the case `leases/suspended-executor-serves-stale-read`.
