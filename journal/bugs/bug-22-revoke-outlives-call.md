# Bug 22: a revoke outlived its call, or was overwritten

**Found by** the independent tests of the clients.

**Symptom.** After one `revoke`, a handle revoked every successor. A `resume` during a `revoke` succeeded without effect, and the `revoke` timed out.

**Cause.** One field held both the pending call and the policy for automatic resumes.

**Fix.** The handle has a queue of calls, and a flag that only suppresses its automatic resume of the delegation that it revoked.
A `resume` waits for a revoke that is under way, also for another client's. It now needs one ledger read if the delegation is active.

**Tests.** `client-core/tests/core/calls.rs` checks all 65,536 interleavings of five steps against a model of the ledger.
