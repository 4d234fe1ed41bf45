# Bug 314: a resume after a recovery starts nothing

**Cause.** A repeated resume returns the existing successor, and a recovery counted as one, although it has always ended and may itself be resumable.

**Fix.** The resume applies to the recovery.

**Tests.** The case `resume-after-recovery-starts-nothing`, and `only_an_automatic_revoke_is_recoverable_and_its_recovery_returns_the_records`.
