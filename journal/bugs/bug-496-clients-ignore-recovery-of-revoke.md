# Bug 496: the recoverable revoke misled the command line, and delayed `abandon`

- **Found by** the independent test of the fix of bug 61, which caused it.
- **Cause.** A revoke no longer closes a recovery. `leasehold revoke` returned at the revert, and the records changed 8 s later. A handle's `abandon` waited for the recovery before it sent the `Close` that would have ended it, and timed out without a refund.
- **Fix.** The command waits until the delegation is no longer recoverable. `abandon` closes a revoked, recoverable delegation while its revoke waits.
- **What remains.** 0.2.0's clients keep both faults once the upgrade is finalized. The changelog has the upgrade step.
- **Cost.** An `abandon` makes two ledger reads per block while it waits.
- **Tests.** `revokes/revoke-command-returns-before-recovery`, `revokes/abandon-waits-for-recovery-timeout` and `revokes/abandon-waits-for-slow-upload`.
