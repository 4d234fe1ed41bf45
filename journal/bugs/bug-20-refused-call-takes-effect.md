# Bug 20: a refused call took effect

**Found by** the independent tests of the clients, of histories and of the command line.

**Symptom.** `revoke`, `abandon` and `resume` failed with `displaced` or `invalid` if the handle closed meanwhile, and `quota` with `unavailable`. All had taken effect.

**Cause.** Each reported the failure of a later step as its own.

**Fix.** A handle counts the requests that it has sent for each call and that the ledger has not refused. If there is one, a failure is
`outcome_unknown`. A closing handle refuses new calls at once, and sends no revoke. `abandon` after its revoke, and `quota` after its receipt, do likewise.

**Tests.** `client-core/tests/core/calls.rs` checks all 65,536 interleavings of five steps against a model of the ledger. The case `access/quota-change-reported-as-unavailable` covers the command.
