# Bug 21: a handle answered from a cached end

**Found by** the independent tests of the clients and of a game backend.

**Symptom.** Just after `Client.resume`, `revoke` succeeded while the records were locked, and `apply` failed with `stale_delegation`.

**Cause.** The handle used the result of its last poll, which is up to a block old.

**Fix.** Only a linearizable poll that began after a call, a read or a transaction decides it. That costs one ledger read, so such a refusal
waits through a ledger outage, and `submit` reports it as an event instead of an error.

**Tests.** `client-core/tests/core/calls.rs` checks all 65,536 interleavings of five steps against a model of the ledger.
