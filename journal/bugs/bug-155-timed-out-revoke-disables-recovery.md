# Bug 155: a revoke that timed out without effect disabled `replay` and `auto_resume`

- **Found by** the independent review of the fixes.
- **Symptom.** The match played on. At a later crash its transactions were rolled back, and nobody resumed it.
- **Cause.** The fix of bug 132 suppressed both after a cancelled revoke, which may still take effect, and only a successor ended that.
- **Fix.** At the delegation's end, the handle suppresses them only if the ledger has the revoke, or the request is still in flight.
- **Tests.** The case `revokes/timed-out-revoke-disables-recovery`.
