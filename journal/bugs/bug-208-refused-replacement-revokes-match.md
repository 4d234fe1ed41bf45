# Bug 208: a refused `resume --program` stopped the running successor

- **Found by** the independent test of recorded histories. The fix of bug 88 caused it.
- **Symptom.** With a hash that was not deployed, the command failed with `not_found`, but had revoked the match.
- **Cause.** The ledger checks the program and the executor only for a resumable delegation, so after the command's revoke. The command reported that refusal as its own.
- **Fix.** It checks both before the revoke. After any later failure it resumes the match unchanged, and reports `outcome_unknown` with what happened.
- **Cost.** Up to three more reads.
- **Tests.** `failed_replacement_of_a_program_leaves_the_successor_running`; the case `programs/refused-program-replacement-revokes-match`.
