# Bug 7: a voter served a stale grant

- **Found by** the independent test of executors.
- **Symptom.** An executor paused for 0.7 s while it loaded a match, became its standby, and was promoted later. The ledger then refused all its checkpoints.
- **Cause.** A voter cached a partly read grant by delegation number alone, and served it again after the delegation had committed elsewhere.
- **Fix.** The cache key includes the height of the last checkpoint. [Bug 6](bug-6-checkpoint-of-earlier-term.md) has the bound on retries.
- **Cost.** One row lookup per range.
- **Tests.** `loads_the_current_grant_after_an_interrupted_load`; the case `leases/stale-grant-after-interrupted-load`.
