# Bug 292: replacing a running match's program could abandon it

- **Symptom.** The documented way was a revoke and a `resume --program`. A marketplace that waited for a record wrote it in between, which abandoned the match. With `auto_resume`, 30 to 70% of the resumes were refused.
- **Cause.** A revoke unlocks the records.
- **Fix.** `ReplaceProgram` changes the terms of the live delegation: see [program replacement](../program-replacement.md).
- **Tests.** `executor/tests/engine/upgrades.rs`; the simulator's check of upgrades, with the patches `upgrade-*`; the case `programs/replacement-unlocks-records`.
